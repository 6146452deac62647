# Plain restarts raised a false rollback

**Found by** the tester of the operator's procedures, a model. Release 0.6.0 has no stamps, and so never had this bug.

**How it showed.** An edge started, stored no record, and started again. About one time in 75 it then logged that its disk had been rolled back. When two edges of three did so together, every shard was reported lost, and the bill got 503 for good although every disk was whole.

**Cause.** The write-ahead log put a commit's log rows before its other edits, whatever order they had come in. A start stores the stamp that it has loaded as an edit, which waits 60 ms for company. If an origin answered in that time, the new stamp joined the same commit as a log row, and the old one overwrote it. The edge reported the new stamp as flushed, so at the next start the origins knew of a stamp that the disk lacked.

**Fix.** The log writes everything in the order in which it was given. The old order was meant to let a checkpoint erase log rows of the same commit. It still can, since it erases only rows that were given before it began.

| Option, by reading | Why not |
|---|---|
| Write every stamp as an edit | A checkpoint ends only when no edit waits, so under load it might never end. |
| Write the loaded stamp as a log row | A failed commit drops log rows, and after corruption that row has to be stored again. The trap would also stay for the next row that is written both ways. |

**Wrong at first.** The first test only restarted an edge, and passed without the fix. Since the tester's build, [the gaps had got a row of their own](new-commits-hid-a-rollback.md), from which a start recovers the overwritten stamp. That hid the plain case and left the cause. A new disk, which has no gap, kept the stamp 0, so a real rollback to it went unreported. A start that finds a rollback drops its gaps, so the next one could still raise a false alarm.

**The same mistake elsewhere.** There is none. Only the stamp and the batches of records are log rows, and the only edit that touches a batch is the checkpoint's erasure.

**Cost.** An edit is copied when it is given, where it used to be copied at its commit. That was not timed.

**Tests.** `LedgerStamp.OnlyARollbackRaisesAnAlarmHoweverSoonAnOriginAnswersAStart` and `WriteAheadLog.StoresTheLastValueOfARowWhicheverWayEachWasGiven`. Both fail without the fix.
