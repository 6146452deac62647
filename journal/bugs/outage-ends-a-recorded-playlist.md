# A 2 s outage of a recording's server ended the match

**Found by** a tester of the origins' and tools' fixes, a model.

**How it showed.** `ingest --end` replayed a finished HLS or DASH playlist whose server was away for 2 s. It ended the match after 5
of 20 segments, and exited with 0. A file whose download broke off did the same.

**Cause.** FFmpeg skips each segment that it cannot open, with no wait, and then reports the end. `ingest` doubted that only of a live input.

**Fix.** An HLS recording's segments are opened through `segment_opener`, which asks again for as long as a connection may be silent. The
tester's run now publishes 20 of 20. A recording that was not read to its end gives exit status 2, and the match stays open: for HLS if
the last attempt to open a segment failed, for DASH if the picture stops over 1 s before the stated duration, and for a file if an error
came before its last byte. Opening and ending moved from `demuxer` to `container`.

**Options,** by reading FFmpeg. Its `reconnect` options do not reach a playlist's segments, and 5.1 has no `seg_max_retry`. Comparing the
position with an HLS playlist's duration would refuse whole recordings whose `EXTINF`s are rounded. Its DASH demuxer opens segments
by itself, so nothing can ask again there.

**Not covered.** An MPEG-TS segment that breaks off midway, or a DASH segment that is skipped, is still filled like a pause. `status` now lists any such hole in a recording's timestamps. MPEG-TS states no length, so a file of it that lacks its end cannot be told from a whole one.

**Tests.** `test_a_recording_…` and `test_a_file_whose_download_stops_short…`, in `tests/encoder/test_playlists.py`.

## That fix missed other ways to break off

**Found by** the tester of that fix, a model.

| Trigger | It showed as | Now |
|---|---|---|
| An fMP4 segment of a recording breaks off | The match ended after 5 of 15 segments | Exit status 2, and the match stays open |
| A chunked download stops, a list's second file is missing, or an MP4 is cut short | The match ended after 6 or 8 of 15 | The same |
| An fMP4 segment of a live playlist breaks off | No more video, and `ingest` never exited | Exit status 2 after 30 s, for the supervisor |

**Cause.** FFmpeg reads fMP4 segments as one stream of bytes, and after a short one it does not find its place again. We had watched only the opening
of segments, and had compared the position with the duration only for DASH.

**Fix.** `segment_opener` notes a download that ended in an error. After one, a recording's picture must reach its duration, and a live read that brings nothing
for 30 s is interrupted. A file must reach the duration that its container states.

**Options,** by reasoning. A limit on every live read would restart `ingest` at each long pause of the source, and repeat the last segments. Reading each
segment whole before FFmpeg sees it would lose no video, but changes how live frames are dated. We had no time to try it.

**Tests.** `test_a_file_that_is_shorter…` and `…that_is_lost_with_a_broken_segment…`, in the same file.

[Our own HLS client](../hls-client.md) has since replaced `segment_opener`. It reads each segment whole, and asks again for one that breaks off.
