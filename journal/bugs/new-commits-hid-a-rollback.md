# An edge's new commits hid its rollback

**Found by** the tester of [the fix for a stale origin](stale-origin-hid-a-rollback.md), a model.

**How it showed.** An edge came back from a copy that lacked 20 confirmed changes, and heard only an origin that had missed them. Another viewer made 40 changes. The origins that knew better then returned, and the old choice was served with no report.

**Cause.** The new commits reused the lost stamps and passed them. The better witnesses then overwrote what they knew with the edge's higher stamp.

**Fix.** Each start skips to the wall clock's time in microseconds, and the disk keeps the gap. An origin keeps the stamp of an edge's earlier process, and announces it, until the edge reports that it has checked it. One that lies in a gap shows a rollback.
A disk that never went back has reported no stamp in a gap, whatever its clock says, so the clock cannot raise a false alarm. Once a rollback is found the gaps are dropped, so that a second witness does not report it again.

| Option, by reading | Why not |
|---|---|
| Compare each origin's first answer with the stamp that was loaded | An origin that has restarted may give back a stamp of this very process, which would be a false alarm. |
| Skip a fixed amount | If the lost history had a restart too, both would use the same stamps. |
| Keep the gap in memory | A second start would hide the rollback. |

**Wrong at first.** The origins did the check, so the gaps were in every report and every commit, and only the last four could be kept. Four more starts hid the rollback. Now the edge checks, and its gaps have a row that is written only at a start.
A clock that was behind the disk also left no gap. Such a start now skips 2^32 or more, by an amount that depends on the clock. That is not done at every start, since an emptied disk relies on the clock to get past its old stamps.

**Cost.** The disk grows by 16 bytes at each start, and each report by 10 bytes and 9 more for each stamp that was checked, up to 16. After a start, an origin can keep the earlier stamp for one more exchange. That was not timed.

**What remains.** The old answers are served until the better witness is heard.

**Tests.** `LateWitness.ExposesARollbackThatNewCommitsHaveOvertaken` and `…HoweverOftenTheEdgesHaveRestarted`, and `LedgerStamp.ExposesARollbackThoughTheClockHasGoneBackWithTheDisk`. `LateWitness.RaisesNoAlarm…` show that there is no false report.
