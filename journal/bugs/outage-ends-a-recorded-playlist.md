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

**Not covered.** A segment that breaks off midway, or a DASH segment that is skipped, is still filled like a pause.

**Tests.** `test_a_recording_…` and `test_a_file_whose_download_stops_short…`, in `tests/encoder/test_playlists.py`.
