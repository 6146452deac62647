# `restart` took an origin down while another's disk was full

**Found by** an upgrade tester, a model, as a lead. An operator tester, also a model, showed it on real processes.

**How it showed.** With one origin unable to store a segment, the wait before each restart passed. A segment needs two disks, so
video would have stopped for the length of each restart. The origin also went on saying that its disk was full until its next write.

**Cause.** The command asked only `/healthz`, which such an origin passes, since it still serves the feed. The warning was the
outcome of the last write.

**Fix.** The command also needs every origin to be `ok` in the status. That made the stale warning matter, since between matches
it would have held up `restart` for good. So a failing origin tries the same bytes again every 5 s, in a file that it then deletes.

**Tests.** `waiting.a_rolling_restart_waits_while_an_origins_disk_fails`, and `LocalBlobStore.SeesThatItsDiskIsMendedWithNoFurtherSegment`.
