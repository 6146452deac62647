# From live DASH, `touchline ingest` repeated video and showed goals early

**Found by** a viewers' tester, a model.

**How it showed.** With ffmpeg's own packager and no fault, 110 s of video were published in 53 s, and 64 s of them were repeats. Own
times were up to 12.8 s ahead, and the source got 15,315 requests. Without a segment timeline, one segment was published 25 times.

**Cause.** FFmpeg 5.1's DASH demuxer goes back to segments that it has read. The timeline took each step back for a restart of the source.

**Fix.** Live DASH is refused, with what to use instead. DASH that has ended is still taken.

**Options,** by reasoning. Dropping the repeats would leave the flood of requests, and without a timeline no video at all.

**Test.** `test_dash_is_taken_only_once_it_has_ended`, in `tests/encoder/test_playlists.py`.
