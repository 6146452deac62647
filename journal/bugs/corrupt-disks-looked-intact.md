# Corruption of most of a shard's disks lost impressions and reported nothing

Partly open. **Found by** a tester of the session store's fixes, a model, by reading. A simulation and then real processes showed it.
The fourth record tester, a model, met it too: one flipped bit at the only edge brought an old choice back.

**How it showed.** An impression was confirmed by two of three replicas, and its row was then corrupted on both disks. Each edge salvaged the rest
and became healthy. The totals were 200 without the impression, and `lost` was empty.

**Cause.** A disk counted as emptied only if it had no entry for the shard. The entries usually survive a salvage.

**Fix.** A salvage writes a key in its own transaction, so a crash cannot hide it. An edge that finds the key, or meets damage while it runs,
treats every shard as emptied until it has recovered it.

**The same mistake elsewhere.** An emptied edge whose first map showed a shard's founding took its disk for intact, though the map might be old. Now only a
confirmed map excuses it. Excusing none was tried, and left a newcomer that was slow to found its shards looking like a lost disk
(`Invariant.AShardWhoseMajorityHasItsDataIsAlwaysBroughtBack`, seed 11).

**Cost.** Corruption at most of a shard's replicas at once, or at the only one, voids the totals that are not final, even if the salvage saved everything.
Comparing the salvage with the partitions in memory could tell in some cases, but not at a start, which is when corruption is usually found.

**What is still open.** The tester of this fix, a model, flipped a bit in `ledger.db-wal`. SQLite takes a bad frame for the end of its log, and drops later commits with no error.
Looking past that frame for later commits before opening the file might tell it from a torn write. That was not tried. The expected failure is `SqliteDisk.KnownIssue…`.

**Tests.** `LostDisks.Corruption…` (three) and `LostDisksAndOldMaps.*`.
