# The manual's `recover empty` was refused

**Found by** the tester of the operator's tools, a model. 0.6.0 has it too.

**How it showed.** All three origin hosts started with empty disks. The manual said to run `recover empty` with each member's folder, and each answered that it holds a log.

**Cause.** Members that start empty together found a new etcd at once, so it is the origins that wait. The manual had that case only for new machines.

**Fix.** The manual has one row for both, which says to give the folder that the log names. The command's help and its refusal say the same.

**Test.** None is new, since only words changed. The tester's story passes with the origin's folder, which was its control.
