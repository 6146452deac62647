# One missing segment of the only commentary stalled stock players

**Found by** the clients tester, a model.

**How it showed.** An encoder died between a segment's video and its sound. Shaka stood still for 30 s, hls.js skipped
the whole number, and video.js fell 8 to 20 s behind.

**Cause.** With no other commentary to borrow from, the track's playlist had `EXT-X-GAP` and its URL answered 404.
None of the three players goes on with the picture then.

**Fix.** The origin seals a segment of silent AAC frames, from where the track's sound ended to the end of the
picture. It does so for AAC-LC in mono or stereo. Other codecs, a multiplex's tracks and a track that a new encoder
does not make still get the gap.

**Tests.** `Ladder.ALoneCommentaryThatIsLostIsSilentMeanwhile`, `silence.decodes_with_the_init_of_ffmpegs_own_sound`,
and the lost files in `tests/encoder/test_tracks.py`.
