# With `--end`, a dropped link ended the match for good

**Found by** the list of known faults.

**How it showed.** An RTMP encoder that died, or a connection that was reset, ended the match. An ended match takes no
more video.

**Cause.** Every end of the input counted as the source's own.

**Fix.** A reset, and an RTMP caller that goes without `FCUnpublish` or `deleteStream`, leave the match open. So does a lost SRT link, and
`ingest` now [dials or listens again](dead-link-holds-ingest.md). A clean close of plain TCP cannot be told from the end.

**Tests.** `tests/encoder/test_redialling.py`.
