# `ss` and `stream_loop` failed with an HLS recording in fMP4

**Found by** a developer, a model, while checking another fix. With `ss`, no picture was decoded. With `stream_loop`, it played once. 0.4.0 did the same.

**Cause,** not traced: FFmpeg's MP4 demuxer seemed to lose its place when the playlist sought.

**Fix.** [Our own HLS client](../hls-client.md) applies both options by choosing segments, so the demuxer never seeks.

**Test.** `test_hls_sources.py` plays a recording with each option.
