# Corruption of most of a shard's disks lost impressions and reported nothing

**Found by** a tester of the session store's fixes, a model, by reading. A simulation and then real processes showed it.
The fourth record tester, a model, met it too: one flipped bit at the only edge brought an old choice back.

**How it showed.** An impression was confirmed by two of three replicas, and its row was then corrupted on both disks. Each edge salvaged the rest
and became healthy. The totals were 200 without the impression, and `lost` was empty.

**Cause.** A disk counted as emptied only if it had no entry for the shard. The entries usually survive a salvage.

**Fix.** A salvage writes a key in its own transaction, so a crash cannot hide it. An edge that finds the key, or meets damage while it runs,
treats every shard as emptied until it has recovered it.

**The same mistake elsewhere.** An emptied edge whose first map showed a shard's founding took its disk for intact, though the map might be old. Now only a
confirmed map excuses it. Excusing none was tried, and left a newcomer that was slow to found its shards looking like a lost disk
(`Invariant.AShardWhoseMajorityHasItsDataIsAlwaysBroughtBack`, seed 11).

**Cost.** At first any corruption voided the totals, if most of a shard's replicas had it. An edge can now [tell when it has lost nothing](harmless-corruption-voided-the-totals.md).

**A corrupt log.** The tester of this fix, a model, flipped a bit in `ledger.db-wal` at two crashed edges of three. SQLite takes a bad frame for the end of its log, and
drops the commits from there on with no error. A confirmed choice and an impression were gone, and all was healthy.

Each commit now raises a count in the ledger, and after its flush the count is written to `ledger.db-commits`, with a checksum. A ledger that opens with fewer is damaged, and is
salvaged as above. A crash can only leave that second count low or unreadable, so it never shows a false loss. A ledger of an earlier release has neither count, and opens whole.
The tester's script now gives 503, plain video and a reported loss, and with no flipped bit it gives everything back.

- Looking past the bad frame for later commits was rejected, by reading. It misses the last commit and a log that is short or missing, and it needs a second reader of SQLite's format.
- Flushing the count before confirming was rejected, by reading, since it doubles the flushes of every write. Its write is started at once, and not waited for. So one case is
  left: the power fails before the count reaches the disk, and that last commit, though flushed, is corrupt. It looks the same as a commit that the power loss tore.

**Tests.** `LostDisks.Corruption…` (three), `LostDisksAndOldMaps.*` and `SqliteDiskAfterACrash.*`.
