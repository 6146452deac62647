# A restore undid an edge's removal if its host had joined again

**Found by** the model that tested drills.

**How it showed.** A host left after a backup, and another joined with its address. After the restore the first edge was back as dead, the replicas waited for it, and the totals got 503.

**Cause.** The record of a removal named the edge's host and port. A host that joins again swaps ports with its removed edge, so the record no longer matched.

**Fix.** The record names only the host, as the operator's `removed-nodes` does.

**Test.** `later_removals.one_holds_whatever_port_the_settings_give_the_edge`.
