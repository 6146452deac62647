# A live HLS source that numbers its segments anew hung ingest

**Found by** a tester of clients and encoders, a model.

**How it showed.** The source's ffmpeg was restarted. `ingest` published nothing for 180 s and did not exit, so no supervisor would restart it.

**Cause.** FFmpeg waits for the next number of the old sequence.

**Tried.** Commit adf89d3 polls the playlist while FFmpeg waits, and gives up once it has moved twice. With the tester's script, `ingest` exited with 2. But in the commit's own test,
with a playlist that goes from 900 to 0, it had not exited after 120 s. We did not find out why, and reverted it.

**Wrong guess.** That the polls began too late, after the probing of the streams. To begin them earlier changed nothing.

**Fix.** [`ingest` follows playlists itself](../hls-client.md). The hard part is that a cache's older copy also goes back, and ffmpeg reuses its file names. `playlist_follower`
takes it for a restart if [a number has other bytes](renamed-hls-files-were-repeated.md), or if the playlist stays behind for two segments' length while it grows.
With no bytes to compare, it also does if a number names another file, or if the playlist ends before the last one began.
It then starts with the first segment of the new run, so the wait loses nothing. If a media playlist fails, the master is asked for its new name.

**Options,** by reasoning. Comparing segments' bytes is not enough for a slate, which is the same in each run. Few sources have dates.

**Tests.** `tests/ingest/playlist_follower_test.cpp`, and `test_a_packager_that_restarts…` in `tests/encoder/test_hls_sources.py`.
