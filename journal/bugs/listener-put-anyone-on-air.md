# A listener with no key put any caller on air

**Found by** the model that followed up the known bugs.

**How it showed.** With `--listen --input rtmp://0.0.0.0:1935`, a caller that made up a key was on air. The manual's own example does the same if `$STREAM_KEY` is unset.

**Cause.** Only the secret that the URL had was checked, and the manual merely warned of it.

**Fix.** `takes_any_caller` knows each way in which an input can wait at a port: `--listen`, FFmpeg's own options for that, UDP, RTP, RIST and SDP. Such an input is
refused unless it has a secret that is really checked, a list of sources, a loopback address, or `--any-caller`.

FFmpeg binds UDP to every address, even for `udp://127.0.0.1`. So the command now sets `localaddr` for a loopback URL.

**Cost.** Multicast and other open inputs need `?sources=` or the flag.

**Found by the model that tested the fix.** RIST's `secret` was trusted at first, but librist takes a sender that has none.

**Test.** `tests/ingest/callers_test.cpp`, and two tests of ports in `tests/encoder/test_redialling.py`.
