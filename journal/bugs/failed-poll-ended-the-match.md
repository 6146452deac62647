# One failed poll of a live playlist ended the match for good

**Found by** a viewers' tester, a model.

**How it showed.** `ingest --end` read a live HLS source whose server answered one poll with 503. The command ended the match.

**Cause.** FFmpeg's HLS demuxer reports that failure as the end of the input, just as it does `EXT-X-ENDLIST`.

**Fix.** At the end of a live playlist the command opens it again. Only one that has ended has a duration. Otherwise the match
stays open, and the supervisor starts the command again, as after a broken connection.

[Our own HLS client](../hls-client.md) has replaced that. It asks again, and only `EXT-X-ENDLIST` is the end.

**Test.** `test_failed_polls_and_downloads_lose_no_frame`, in `tests/encoder/test_hls_sources.py`.
