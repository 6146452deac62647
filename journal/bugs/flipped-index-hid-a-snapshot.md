# A flipped bit in a ledger's index hid a snapshot

**Found by** the tester of [the first fix for the index](flipped-index-hid-rows.md), a model. Release 0.6.0 has it too.

**How it showed.** One bit of a snapshot's key flipped in the index, so that it named another match. After the next start, 13 of 100 confirmed choices were undone, and nothing was logged.

**Cause.** A start lists the snapshots by their keys alone, and SQLite answers that from its index. No checksum was read, and only the entries just outside the scan were compared with their rows. The list had one name twice and lacked another. The marks of emptied shards and the beacons are listed in the same way.

**Fix.** A list of keys compares each entry with its row's own key. If they differ, the file is corrupt, and the salvage gets every row back.

**Options, by reading.** Taking a summary with no snapshot for damage would cover the snapshots alone. Checking each row's checksum would read every snapshot at each start.

**Cost.** One look-up in the table for each key that is listed. That was not timed.

**Test.** `SqliteDisk.AFlippedKeyInTheIndexIsNotListedForAnother`, which fails without the fix.
