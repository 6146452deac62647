# A second try at an upgrade raised a false rollback

**Found by** the tester of restores and upgrades, a model. No release had it.

**How it showed.** A cluster was partly upgraded and taken back to 0.6.0. At the second try, two edges started twice before the origins were upgraded. Both then logged that their disks had been rolled back, and the bill got 503 for good.

**Cause.** Release 0.6.0 blanks the stamp's row at each start, and leaves [the row of gaps](new-commits-hid-a-rollback.md), which it does not know. The next start took the last gap's end for its stamp and stored it. The start after that had a stamp to compare, which was lower than the one that the origins remembered.

**Fix.** A disk with no stamp drops its gaps, and so is treated like any other disk of 0.6.0.

**What remains.** A real rollback of such a disk is not noticed before its first comparison, as with any disk of 0.6.0.

**Test.** `LedgerStamp.ADiskThatTheLastReleaseHasUsedSinceRaisesNoAlarmAtASecondStart`, which fails without the fix.
