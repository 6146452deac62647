# An interrupted rehearsal left a real site drained

**Found by** the operator tester, a model.

**How it showed.** After Ctrl-C during a `drain` happening, a cluster of three sites ran on two. By reading, the end of such a happening also
put back machines that the operator had drained.

**Cause.** The end of a run dropped every later task, the undoing too.

**Fix.** A rehearsal reads the map before it drains, and leaves out what is drained already. On a cluster that is not its own, it undrains the
rest when it ends. One that is killed outright cannot.

**Test.** `Commands.AnInterruptedRehearsalUndrainsOnlyWhatItDrained`.
