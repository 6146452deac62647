# `ingest` hung on a single-file DASH recording, or lost a segment of it

**Found by** a tester, a model.

**How it showed.** Over HTTP an intact recording gave 5 of 6 segments and exit status 2. From a local file, `ingest` published nothing and never exited.

**Cause.** Two faults of FFmpeg 5.1, which `ffprobe` shows too. It skips as many entries of a `SegmentList` as its `startNumber` says, so the lost segment was
the first, and not the last as we had thought. And it follows byte ranges only over HTTP.

**Fix.** `ingest` reads the manifest itself, refuses either case at once, and says what to delete from it. Byte ranges over HTTP with no `startNumber` are still taken.
Handing FFmpeg a rewritten manifest was not tried: a list may cover only part of its file, and the whole file would then be the wrong video.

**Test.** `Playlists.test_dash_that_ffmpeg_misreads_is_refused_and_plays_once_mended_as_the_message_says`.
