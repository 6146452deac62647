# With a key frame every 1.92 s, whole sound got gaps or the other language

**Found by** the clients tester, a model.

**How it showed.** Once in 48 s a commentary had a gap, or a segment of the other one, though every upload came in
time.

**Cause.** ffmpeg then cuts one picture of 3.84 s and 23 of 1.92 s, beside 24 sounds of 2 s. The long picture took two
sounds, since the second ended within 200 ms of it, and so a later picture had none.

**Fix.** A picture takes a further sound only if that ends within one frame of sound after it. Otherwise it is kept
for the next picture.

**Tests.** `Ladder.EachPictureHasItsOwnSoundThoughKeyFramesComeMoreOftenThanTheSoundIsCut`.
