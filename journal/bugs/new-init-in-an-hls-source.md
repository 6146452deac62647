# A new init in an HLS source makes ingest publish garbage

Open.

**Found by** a tester of clients and encoders, a model.

**How it showed.** After an `EXT-X-MAP` with another picture size, 16 of 1,050 frames passed for the source's. A recording exited with 0.

**Cause.** FFmpeg keeps the first init's settings.

**Tried.** Commit adf89d3 examines each init as FFmpeg opens it, and exits with 2 if the settings differ. The tester's script then passed, and so did its own tests.
It was reverted, since [another part of it](renumbered-hls-source-hangs-ingest.md) failed its test, and none of it had run under the sanitizers.

**Test.** `Playlists.test_known_issue_a_new_init_with_other_settings…`.
