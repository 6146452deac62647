# The manual's ffmpeg command checked no certificate

Partly open.

**Found by** a model's reading of the manual.

**How it showed.** ffmpeg 5.1's HLS muxer published to an origin whose authority it had not been given, even with `-tls_verify 1`.

**Cause.** That muxer passes no TLS option on to its uploads. The DASH muxer passes on all of `-http_opts`.

**Fix.** The manual's command uses DASH with `tls_verify=1`, and gives the HLS muxer only with nginx on the same host.

**What is left.** The HLS muxer is as it was, and with a wrong token ffmpeg exits with 0. Neither can be mended at the origin.

**Tests.** `WithNoProxy`, in `tests/encoder/test_uploads.py`, with the two expected failures.
