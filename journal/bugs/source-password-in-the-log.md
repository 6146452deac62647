# An HLS source's password and tokens were logged

**Found by** a tester of real sources, a model.

**How it showed.** A playlist's first segment got 404, and FFmpeg's message had that segment's whole URL.

**Cause.** We replaced only the exact input URL in FFmpeg's lines. A segment's URL inherits its password and folders.

**Fix.** Every URL in those lines is cut down to its scheme and host. A list of known secrets would have missed the tokens that a playlist or a redirect adds.

**Tests.** `tests/ingest/input_test.cpp`, and `…its_secrets_are_not_logged` in `tests/encoder/test_hls_sources.py`.
