# `restart` called itself complete with an edge on its old process

**Found by** an operator tester, a model.

**How it showed.** An edge that was dead at the start and came back was never restarted, nor mentioned. And after Ctrl-C during a
drain, the same command left that edge drained on its old process, and exited with 0.

**Cause.** The list of edges was made once, and the closing notes went by the edges' states, not by what had been done.

**Fix.** Each batch is taken from the active edges that have not been restarted yet. Any other edge is named, and the exit status is 1.

**Options,** by reasoning. To restart drained edges too would fail on a host that is off for repair, and nothing records who drained one.

**Test.** `waiting.a_rolling_restart_takes_in_an_edge_that_returns_and_fails_for_one_that_it_left_out`.
