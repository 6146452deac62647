# `ingest` repeated video when an HLS server renamed its files

**Found by** a checker, a model, before [our HLS client](../hls-client.md) was released.

**How it showed.** A mock server played a live source of 300 frames. These are the frames that viewers got.

| The server | Release 0.5.0 | Judging by the playlist | Judging by the bytes |
|---|---|---|---|
| Puts a new token in the files' names at each poll | 300 | 1,500 | 300 |
| Puts a session in their names, and fails one poll | The match did not end | 400 | 300 |
| Once gives a copy that is older than the whole window | 300 | 425 | 300 |
| Restarts after three segments, under the same names | Wrong frames | Wrong frames | 300 |

**Cause.** A [restart](renumbered-hls-source-hangs-ingest.md) was guessed from names and numbers. They cannot tell it from a new session or an old copy.

**Fix.** The follower keeps a hash of each segment. When a playlist renames a number or goes back, the newest of its segments
that we have had is fetched again. Other bytes mean a restart. A steady source costs no download, and a doubtful version costs one.
A segment that still waits takes its newest name, so an expired session or a half-written line does not lose it.

**Option,** by reasoning. Comparing lengths needs no download, but most packagers give every segment the same one.

**Tried.** Comparing after every pause too. In a test whose sound had its last, short segment rewritten, that repeated 15 s of it.

**Time settles the two cases that bytes could not.** A server that gives each session other names and other bytes had a few segments repeated, and a packager that restarted under
its old names, and was never seen to go back, had some skipped. I had written that nothing tells the first from a restart. But a new run counts from the beginning at the pace of play,
so it cannot have reached a number that the time since the last segment does not allow, and one that carries its count on has a shorter playlist. Bytes are now compared whenever a new run is possible, and only then.
A packager that starts from a high number, and restarts within one playlist's length of it, still loses those few segments.

**A lasting move to a cache that is behind** looks like a restart during a slate, and was taken for one after two segments. The two mistakes do not cost the same: one
repeats play, and the other pauses a slate. So a playlist whose bytes we have had is now waited for if it is at most a minute behind.

**Tests.** `FetchingFollower` in `tests/ingest/playlist_follower_test.cpp`, and `test_files_that_each_poll_names_anew…` in `tests/encoder/test_hls_sources.py`.
