# `restart` put back a machine that an operator had just drained

**Found by** an operator tester, a model.

**How it showed.** A `drain` came between `restart`'s choice of a machine and its own drain. It printed "safe to stop", and 4 s later the machine was active.

**Cause.** `restart` undrained after the epoch of a later reading, which already held the other drain. No choice of epoch would do: of two drains
that follow one map, the second leaves no trace.

**Fix.** `restart` has a drain of its own, which counts as no command. Both that and its undrain follow one map, in which the machine was not drained.
So any operator's command since then makes them fail, and the machine stays drained.

**Test.** `keeping_the_map.a_restart_never_undoes_a_drain_that_followed_the_same_map_as_its_own`.
