# Corruption that lost nothing voided the totals

**Found by** the model that made [corruption count as a lost disk](corrupt-disks-looked-intact.md), by reading.

**How it showed.** In a simulation, every replica found damage while it ran, and still had all of its records in memory. The match's totals got 503 for good.

**Cause.** Any damage marked all of an edge's shards as emptied.

**Fix.** A running edge compares what it reads back with the digests of the matches that it had only on disk. It vouches for each shard that is whole. The disk keeps its mark until the shard has been saved again, so a crash cannot hide the damage.

**Test.** `LostDisks.CorruptionOfWhatRunningEdgesHaveInMemoryIsNoLoss`.
