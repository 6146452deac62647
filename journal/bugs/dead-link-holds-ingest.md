# A source whose link died held `touchline ingest` for good

**Found by** the ingest tester, a model.

**How it showed.** An RTMP encoder lost its network, so its hang-up never came. `ingest` warned every 5 s and never
exited. Its port was closed, and the source was refused 38 times in 76 s.

**Cause.** `ingest` only reads, so TCP never found out, and the input had no time limit.

**Fix.** An input over TCP, HTTP, RTMP or RTSP that sends nothing for 12 s is given up. `ingest` publishes the rest
and exits with 2, and `--end` does not end the match. `--input-option rw_timeout=` sets another time, in microseconds.

**Options.** TCP keep-alives would tell a dead link from a long pause, but FFmpeg 5 does not give out its socket.

## That fix lost sources that had only paused

**How it showed.** A live source that was silent for over 12 s made `ingest` exit. Commit 6bad770 had played through it.

**Cause.** Silence was taken for death. A reader cannot tell the two apart.

| Option | Outcome |
|---|---|
| Wait for ever | The first bug again. |
| Hang up after 12 s, and dial again | By reasoning: ffmpeg as a sender exits when it is hung up on, so a pause would still cost the source. |
| Start a new transcoder for each connection | By reasoning: a new run of the encoder, perhaps with another ladder, and the same loss. |
| **Keep the silent connection while a second is tried** | Chosen. Nothing has to be guessed: the first to bring video goes on. |

**Fix.** No live read has a time limit. FFmpeg's interrupt callback measures the silence, and `dialler` makes the second call. A listener opens
its port again after 2 s, because a source that calls again has itself given up. The new connection feeds the same timeline and encoders.

The capture clock learnt of a gap only from a source that was steady to 25 ms, which a polled one never is. After a splice it now takes the new offset
once that has not fallen for 8 s. Until then the old one stands, which makes events late and never early.

We froze a real sender of each kind for 16 s, with the default limits, and then either woke it or replaced it. This is one run of each, all at once on a busy machine.

| Input | Two new segments after waking | After replacing it |
|---|---|---|
| TCP and RTMP both ways, HTTP, RTSP, UDP | 0.5 to 1.7 s, with no segment lost | 4.7 to 5.3 s |
| A pipe | 0.5 s, likewise | |
| SRT both ways, whose own limit ends the sender | | 4.7 to 5.3 s |
| HLS in MPEG-TS and fMP4 | 1.1 and 1.5 s, likewise | 6.3 and 7.4 s |

Two new segments take 4 s to film. SIGTERM during a silence ended each within 0.2 s.

**Not changed.** An orderly close is still the source's end, since scripts wait for that exit. One that follows 12 s of silence is not, and nor is SRT's after 2 s,
which is how a lost SRT link is told from a hang-up.

**Wrong guess.** That `EIO` from HTTP means a broken connection. FFmpeg gives it at the orderly end of any response with no length, and two tests hung.

**Tests.** `tests/encoder/test_redialling.py`, and `CaptureClock.CatchesUpAfterASplice…`.
