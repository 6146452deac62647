# Corruption that lost nothing voided the totals

**Found by** the model that made [corruption count as a lost disk](corrupt-disks-looked-intact.md), by reading.

**How it showed.** In a simulation, every replica found damage while it ran, and still had all of its records in memory. The match's totals got 503 for good.

**Cause.** Any damage marked all of an edge's shards as emptied.

**Fix.** A running edge compares what it reads back with the digests of the matches that it had only on disk. It vouches for each shard that is whole. The disk keeps its mark until the shard has been saved again, so a crash cannot hide the damage.

**An edge that is starting** has nothing in memory to compare. So each commit now stores the sum of all rows' checksums. A salvage leaves no mark of damage if its rows have that sum, the file has every commit that it confirmed, and its owner is the same.
A ledger of an earlier release gets its sum with its first commit. If such a release writes to it again, the sum is wrong for good, which only brings the old behaviour back.

One random bit was flipped in each of 12,000 copies of a ledger of 380 kB. Of the 9,309 flips that were found, 733 now leave no mark, where all did before, and each of those copies had exactly the right rows.
Most of the rest took a row, and 7 left nothing that could be read. The same run showed that [some flips hid rows unnoticed](flipped-index-hid-rows.md).

A digest for each shard was the other option, by reading. It would also excuse the loss of a row that a snapshot covers. But it lies in the same page as the newest rows, so a page that went back would take both, and look whole.

**Cost.** Each overwrite and deletion reads the old row's checksum. A commit of 40 rows, to a disk in memory, took 404 to 439 µs of the disk's thread, against 252 to 272 µs before, in three runs each on a busy host.

**Tests.** `LostDisks.CorruptionOfWhatRunningEdgesHaveInMemoryIsNoLoss`, `LostDisks.HarmlessCorruption…` and `SqliteDiskWithABrokenIndex.*`.
