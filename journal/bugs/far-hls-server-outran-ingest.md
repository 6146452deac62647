# `ingest` fell ever further behind a distant HLS server

**Found by** a checker, a model, before [our HLS client](../hls-client.md) was released.

**How it showed.** A mock server had segments of 1 s, and played a round trip of 250 ms: two for each connection, and one for each request. It left out
TCP's slow start, which would cost a new connection more. Each figure is from one run of 27 s on a busy machine.

| Client | Connections | The last request came after the last segment by |
|---|---|---|
| FFmpeg's demuxer, in release 0.5.0 | 7 | 3.7 s |
| Ours, through FFmpeg's HTTP | 49 | 9.2 s |
| Ours, through libcurl | 2 | 0.4 s |

**Cause.** Each poll and each segment paid for a handshake. The call with which FFmpeg's demuxer reuses a connection is private.

**Fix.** `web_client` keeps a libcurl handle for each rendition. FFmpeg still fetches the first playlist, since only then is the input known to be HLS,
and its cookies and options are handed over. Fetching several files at once was rejected on paper: it hides the handshakes, but each segment still comes late.

**Also mended.** A user's name with a bare `@`, which FFmpeg takes, made libcurl refuse the URL, and so no segment was found.

**Changed.** FFmpeg sends a cookie with no domain to every host. libcurl sends it to its own host, as browsers do.

**Test.** `test_one_connection_brings_every_segment…` in `tests/encoder/test_hls_sources.py`.
