# `ingest` took any certificate

**Found by** the model that followed up the known bugs.

**How it showed.** A server with a self-signed certificate for another name was sent the source's password, and its video went on air.

**Cause.** FFmpeg's `tls_verify` is 0 by default, and the HLS client copied that default.

**Fix.** It is 1 unless the operator says otherwise, whatever the URL's scheme, since HTTP can redirect to HTTPS.

FFmpeg 5.1 passes the option to none of the connections that a demuxer makes by itself, such as those for DASH's segments and RTSPS. So even `tls_verify=1` had checked only a DASH source's manifest.
TLS is now on the demuxer's list of forbidden protocols while certificates are checked, and the message says why.

**Cost.** A private authority must be named with `ca_file`. RTSPS, and DASH over HTTPS, need `tls_verify=0`.

**Test.** `test_a_server_that_is_not_trusted_is_asked_for_nothing`, in `tests/encoder/test_hls_sources.py`.
