# `ingest` hung when a live playlist was numbered anew

**Found by** the tester of viewers, a model. After the source's encoder restarted from segment 0, `ingest` neither published nor exited in 180 s.

**Cause.** FFmpeg waits for its old next number, and its polls succeed.

**Fix.** While no packet comes, `playlist_watch` reads the playlist every 10 s. Once that has moved twice, `ingest` exits with 2, for its supervisor.

**Options,** by reasoning. A limit on every read would repeat a paused source's last segments at each restart. A number that goes back once may be a stale cache's.

**Not covered.** A restart while the input is still being probed.

**Test.** `test_a_live_playlist_is_given_up_if_it_is_lost_but_not_if_it_pauses`, in `tests/encoder/test_playlists.py`.
