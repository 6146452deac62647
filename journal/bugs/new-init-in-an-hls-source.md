# A new init in an HLS source made ingest publish garbage

**Found by** a tester of clients and encoders, a model.

**How it showed.** After an `EXT-X-MAP` with another picture size, 16 of 1,050 frames passed for the source's. A recording exited with 0.

**Cause.** FFmpeg keeps the first init's settings.

**Tried.** Commit adf89d3 examines each init as FFmpeg opens it, and exits with 2 if the settings differ. The tester's script then passed, and so did its own tests.
It was reverted, since [another part of it](renumbered-hls-source-hangs-ingest.md) failed its test, and none of it had run under the sanitizers.

**Fix.** [Each fMP4 segment is now demultiplexed with its own init](../hls-client.md), and a new init gets new decoders. The init is fetched again after a
discontinuity or a stall, since a restarted packager may reuse its name. That also mended `ss` and `stream_loop` for such recordings, which now choose segments and never seek.

**Tests.** `test_a_new_init_with_another_size_is_followed` and `test_a_start_and_a_loop`, in `tests/encoder/test_hls_sources.py`.
