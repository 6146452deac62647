# `touchline ingest` published other ends of a recording than the right ones

**Found by** the clients tester, a model, and the list of known faults.

**How it showed.** `ss=7` and `t=6` published seconds 0 to 6 of a file with a key frame every 10 s. Up to 1.2 s of
sound that outlasted a file's picture was lost.

**Cause.** A seek ends at the key frame before, and nothing dropped the frames up to the target. At the end, the last
frame was held only for sound that was over a second ahead of it.

**Fix.** Frames before the start are decoded and dropped, which takes as long as they play. At the end, the last frame
is held until the sound ends.

**Tests.** `test_a_start_between_key_frames` and `test_sound_that_outlasts_the_picture`, in
`tests/encoder/test_sources.py`.

## That fix did not cover MPEG-TS

**Found by** the tester of the ingest fixes, a model. With a key frame every 4 s, `ss=5` and `t=4` gave frames 200 to
225 in place of 125 to 224.

**Cause.** MPEG-TS has no index, so a seek ends at the timestamp and not at a key frame. The decoder waited for the
next one, and `t` counted the pictures that it could not decode.

**Fix.** `key_frame_before_us` reads from 1, 2, 4 and up to 64 s before the start, until it finds a key frame. The seek
goes there, and the tester's run starts at frame 124, since `ss` counts from the slightly earlier sound. Always seeking
10 s earlier was not tried: it would delay each start by 10 s, and miss x264's default interval at 24 frames a second.

**Test.** `test_a_start_between_key_frames_of_mpeg_ts`.
