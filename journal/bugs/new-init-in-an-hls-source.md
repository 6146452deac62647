# A new `EXT-X-MAP` in a source made `ingest` publish garbage

**Found by** the tester of viewers, a model. After a change of picture size in an fMP4 playlist, 16 of 1,050 frames were right, and a recording exited with 0.
With the same settings, the first segment after the change was lost.

**Cause.** FFmpeg 5 skips a second `moov`. It also marks an fMP4 segment whose times go back as not to be shown.

**Fix.** `init_watch` compares each initialisation section with its playlist's first: tracks, time scales, codecs and their configuration. At a difference,
`ingest` publishes what came before and exits with 2, naming the cause. FFmpeg hides requests on a kept connection from us, so fMP4 keeps none. The mark is
cleared for HLS, and the same settings now lose no frame.

**Options,** by reasoning. Playing on needs a new demuxer that starts at that segment, and FFmpeg does not tell its number. Comparing bytes would stop at a new date or name.

**Tests.** `test_a_new_init_…`, in `tests/encoder/test_playlists.py`.
