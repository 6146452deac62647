# `ingest` stops short of the end of a single-file DASH recording

Open. **Found by** a tester, a model. An intact recording gave 5 of 6 segments and exit status 2, and the match stayed open.

**Cause.** Not shown. FFmpeg's own `ffprobe` reported broken frames in such a recording, and then hung, so we suspect its DASH demuxer.

It has no test yet.
