# `ss` and `stream_loop` fail with an HLS recording in fMP4

Open. **Found by** a developer, a model, while checking another fix. With `ss`, no picture is decoded. With `stream_loop`, it plays once. 0.4.0 does the same.

**Cause,** not traced: FFmpeg's MP4 demuxer seems to lose its place when the playlist seeks. No fix has been tried.

It has no test.
