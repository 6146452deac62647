# One flipped bit gave a complete backup that could not be restored

**Found by** a tester of the session store's fixes, a model.

**How it showed.** One bit was wrong in a match that nobody was watching, at one edge. `backup` said that it was complete, and `restore` then
failed on that host, however often it was run.

**Cause.** The copy checked no row. An earlier fix has `restore` read every row, to forget the members, and a bad one ended it.

**Fix.** An edge checks every row before it copies them. If one is corrupt it makes no copy, so it counts towards no majority, and it mends its file
[at once](corruption-waited-for-the-next-match.md). For older backups, `restore` keeps what is intact and marks the ledger as damaged. The edge then recovers from the other
replicas, or reports the loss.

**Cost.** An edge reads its ledger twice for a backup, and confirms no writes meanwhile.

**Tests.** `SqliteDisk.NoCopyHasAnAlteredValue…` and `restoring.a_corrupt_row_in_one_ledger_is_recovered_from_the_others`.
