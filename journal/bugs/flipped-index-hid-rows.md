# A flipped bit in a ledger's index hid rows, and nothing said so

**Found by** the model that measured [the check of a salvage](harmless-corruption-voided-the-totals.md), with random flips in a ledger.

**How it showed.** After 24 of 12,000 flips, a read succeeded and lacked between 14 and 451 of 469 rows. An edge would have started without those confirmed impressions, and vouched for its shards.

**Cause.** Each row has a checksum, but SQLite's index of keys has none. A key that is corrupt there can sort past the end of the range that is being read, and the scan then stops at it. One that sorts too low makes the scan begin late.
Neither row is returned, so neither was checked.

**Fix.** A read also compares the index's entry on each side of its scan with that row's own key. If they differ, the file is corrupt. The salvage does not use the index, so it gets every row back. With the same flips, no read of values now lacks a row unnoticed. [A list of keys still could](flipped-index-hid-a-snapshot.md), until it got a check of its own.

**Options, by reading.** SQLite's `integrity_check`, or a comparison of all rows with their stored sum, would also find a wrong count of entries in a page, which no flip in this run hit. Both read the whole file, so a restart would take longer with every match played.

**Cost.** Two more look-ups for each read.

**Test.** `SqliteDisk.AFlippedKeyInTheIndexHidesNoRow`, which failed before.
