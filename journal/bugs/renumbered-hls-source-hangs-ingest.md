# A live HLS source that numbers its segments anew hangs ingest

Open. It has no test.

**Found by** a tester of clients and encoders, a model.

**How it showed.** The source's ffmpeg was restarted. `ingest` published nothing for 180 s and did not exit, so no supervisor would restart it.

**Cause.** FFmpeg waits for the next number of the old sequence.

**Tried.** Commit adf89d3 polls the playlist while FFmpeg waits, and gives up once it has moved twice. With the tester's script, `ingest` exited with 2. But in the commit's own test,
with a playlist that goes from 900 to 0, it had not exited after 120 s. We did not find out why, and reverted it.

**Wrong guess.** That the polls began too late, after the probing of the streams. To begin them earlier changed nothing.
