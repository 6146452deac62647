# An edge's new commits hid its rollback

**Found by** the tester of [the fix for a stale origin](stale-origin-hid-a-rollback.md), a model.

**How it showed.** An edge came back from a copy that lacked 20 confirmed changes, and heard only an origin that had missed them. Another viewer made 40 changes. The origins that knew better then returned, and the old choice was served with no report.

**Cause.** The new commits reused the lost stamps and passed them. The better witnesses then overwrote what they knew with the edge's higher stamp.

**Fix.** Each start skips to the wall clock's time in microseconds, and the disk keeps the gaps of its last four starts. The edge reports them. An origin whose stamp lies in a gap keeps it and announces it, and the edge treats that as a rollback.
A disk that never went back has reported no stamp in a gap, whatever its clock says, so the clock cannot raise a false alarm. Once a rollback is found the gaps are dropped, so that a second witness does not report it again.

| Option, by reading | Why not |
|---|---|
| Compare each origin's first answer with the stamp that was loaded | An origin that has restarted may give back a stamp of this very process, which would be a false alarm. |
| Skip a fixed amount | If the lost history had a restart too, both would use the same stamps. |
| Keep the gap in memory | A second start would hide the rollback. |

**Cost.** The stamp's row grows by up to 64 bytes in each commit, and each report by up to about 100. That was not timed.

**What remains.** The old answers are served until the better witness is heard. Nothing shows if the edge has started four more times by then. If its clock is behind the lost stamps, new commits can still pass them.

**Tests.** `LateWitness.ExposesARollbackThatNewCommitsHaveOvertaken` and `…ThoughTheEdgesHaveRestartedAgain`. `LateWitness.RaisesNoAlarm…` show that there is no false report.
