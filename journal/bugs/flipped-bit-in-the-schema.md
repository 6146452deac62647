# One flipped bit in the first page of `ledger.db` left an edge unhealthy for good

**Found by** the ledger tester, a model: 3 of 82 random flips in that page did it.

**How it showed.** The edge logged "no such column: checksum", or asked for a newer release, for ever. It stayed active, so its shards ran on two replicas with no repair.

**Cause.** Only SQLite's own verdict of corruption set a file aside. A table's definition and the header have no checksum.

**Fix.** The file is checked as it is opened. Its tables must be defined in the known words, and its format is written in two places that must agree.
A test that alters each byte found a third case: one byte of the header makes SQLite treat a writable file as read-only. That is corruption too.

**Options.** Taking every `SQLITE_ERROR`, or every unknown format, for corruption would make a downgrade set aside every copy at once. A limit on plausible
formats misses the flip from 2 to 3.

**Test.** `SqliteDisk.NoFlippedBitInTheHeaderOrTheSchemaLeavesItFailing`.
