# A source whose link died held `touchline ingest` for good

**Found by** the ingest tester, a model.

**How it showed.** An RTMP encoder lost its network, so its hang-up never came. `ingest` warned every 5 s and never
exited. Its port was closed, and the source was refused 38 times in 76 s.

**Cause.** `ingest` only reads, so TCP never found out, and the input had no time limit.

**Fix.** An input over TCP, HTTP, RTMP or RTSP that sends nothing for 12 s is given up. `ingest` publishes the rest
and exits with 2, and `--end` does not end the match. `--input-option rw_timeout=` sets another time, in microseconds.

**Options.** TCP keep-alives would tell a dead link from a long pause, but FFmpeg 5 does not give out its socket.

**Tests.** `test_a_dead_connection_is_given_up_and_the_match_stays_open`, in `tests/encoder/test_sources.py`.
