# With `--end`, a killed sender ended the match for good

**Found by** the model that followed up the known bugs.

**How it showed.** The ffmpeg that sent MPEG-TS over TCP was killed, and started again at once. `ingest` had ended the match by then.

**Cause.** The kernel closes a killed program's connections in good order, and `ingest` took that for the source's own end. A relay that loses its source, or a
sender that a supervisor restarts, closes SRT and RTMP in good order too.

**Fix.** `--end` acts only on an end that is marked: that of a recording or a playlist, or the option `t`. A live source that hangs up is dialled again, and a live pipe that closes is
an error that leaves the match open. `--end-on-hang-up` does what `--end` did.

Waiting some minutes before ending was rejected. A command that was left waiting would then end a match that another encoder had taken over, and no time suits every outage.

**Found by the model that tested the fix.** HTTP was dialled again at first, so a slow recording with no stated length was aired for ever. It is now treated like a pipe.

**Test.** `test_a_sender_that_hangs_up_does_not_end_the_match` and the test after it, in `tests/encoder/test_redialling.py`.
