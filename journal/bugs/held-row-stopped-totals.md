# One held row made a match's totals 503 at every node, and they never became final

**Found by** the ledger tester and the record tester, both models.

**How it showed.** All nodes were healthy in each case, and only a restart of the origins helped.
- An old match was deleted. 29 s later, a match that had been entered ahead answered 503 everywhere.
- A join failed in a short cut, and its edge was later drained or emptied. That match's `complete_as_of` stopped.
- An origin restarted and later stopped. Edges then answered 503 for a match that had no impressions.

**Cause.** A statement says one of three things of a match: it lists it, it omits it under a digest, or it says that it has no
impression. A held row was dated by the first two only. A failed join leaves an empty partition, and a restarted origin lists a
floor of 0, so both made a row of 0 that the next sender never listed. And nothing dropped a deleted match's row, so the digest
of the omitted rows never matched again.

**Fix.** `stated_total` knows all three cases, and both the dating and the loss detector use it. Origins and edges drop the
map's erased matches, and ignore their rows from then on. A deleted match has no totals, where it would otherwise show a fresh 0.

**Options.** Never keeping a row of 0 is unsafe: an undated row of 0 is how an origin hides a total that is under its floor, so
lost impressions would show as a fresh 0. Never reporting an empty partition misses the restarted origin.

**Tests.** `Invariant.EveryMatchThatExistsIsDatedAfterDeletionsAndFailedJoins` (200 seeds pass),
`Accounts.DeletingAnOldMatchLeavesEveryOtherMatchDatedAndTheDeletedOneWithoutTotals` and
`Totals.ARowOfZeroIsDatedByAStatementThatLeavesItOutButNotByOneThatHidesIt`.
