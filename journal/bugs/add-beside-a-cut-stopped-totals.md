# An `add` while one site was cut from the other edges stopped every match's totals

**Found by** the fourth record tester, a model.

**How it showed.** From 29 s after the `add`, every node answered 503 for as long as the cut lasted. New matches refused some joins.

**Cause.** A replica of a founding shard had to hear from all the others. The origins still heard the one that was cut off, so they never replaced it.

**Fix.** A majority is enough for a replica whose map is confirmed. That map shows that no earlier process of its machine can have stored a write of the shard,
which was [the reason for the wait](recovery-waited-for-an-absent-machine.md).

**Test.** `ShardRepair.AnAddBesideASiteThatHearsOnlyTheOriginsKeepsTotalsComing`.
