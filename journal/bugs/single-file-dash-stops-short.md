# `ingest` stops short of the end of a single-file DASH recording

Open. **Found by** a tester, a model. An intact recording gave 5 of 6 segments and exit status 2, and the match stayed open.

**Cause.** Not shown. FFmpeg's own `ffprobe` reported broken frames in such a recording, and then hung, so we suspect its DASH demuxer.

From a local file, `ingest` logged "Invalid NAL unit size" at the first picture, published nothing, and had not exited after 120 s.

**Test.** `Playlists.test_known_issue_a_dash_recording_in_a_single_file_is_read_to_its_end`.
