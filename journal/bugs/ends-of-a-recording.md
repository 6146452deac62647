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
