# A dozen stalls of etcd hid a loss from a late witness

**Found by** the tester of the fixes to [the witnesses](../witnesses.md), a model, before they were released.

**How it showed.** The origins' disks went back while the edge that had seen the lost segments was down. etcd then stalled twelve times for 3 s. The edge returned, and reported nothing.

**Cause.** Each origin writes a start after each stall, and etcd kept only the latest 32. Those that had followed the loss were pushed out.

**Fix.** Besides the latest 32, etcd keeps 32 earlier starts of processes, which no stall pushes out. A history says from which revision it is complete, so that a forgotten start is not taken for a loss.

**Cost.** The origins' announcements and the witnesses' files can hold 64 starts, which is about 1 KB. That was not timed.

**What remains.** A late witness still sees nothing once the processes have started 32 to 64 more times. If no origin restarted at the loss, 32 starts of either kind are enough.
Keeping every start, and looking up the witness's revision on request, would mend both. It was not built. `KnownIssue.AWitnessSeesALossAfterAnyNumberOfStarts` is expected to fail.

**Tests.** `Witness.SeesALossHoweverManyOutagesHaveFollowed` and `Witness.TakesNoForgottenStartForALoss`.
