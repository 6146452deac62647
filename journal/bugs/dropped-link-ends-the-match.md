# With `--end`, a dropped link ended the match for good

**Found by** the list of known faults.

**How it showed.** An RTMP encoder that died, or a connection that was reset, ended the match. An ended match takes no
more video.

**Cause.** Every end of the input counted as the source's own.

**Fix.** A reset, and an RTMP caller that goes without `FCUnpublish` or `deleteStream`, leave the match open. `ingest`
still publishes the rest and exits with 0. A clean close of plain TCP, and a lost SRT link, cannot be told from the
end.

**Tests.** `test_an_rtmp_caller_that_dies_does_not_end_the_match`, in `tests/encoder/test_ingest.py`.
