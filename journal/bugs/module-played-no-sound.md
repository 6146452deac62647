# The player module played every `ingest` match with no sound

**Found by** the clients tester, a model.

**How it showed.** The watch page decoded 0 bytes of sound, with no error. Stock hls.js beside it had sound.

**Cause.** The module gave hls.js the media playlist of track 0 in place of a master, and knew no other track. `ingest`
publishes each commentary as a track of its own. Every test of the module used video with no sound.

**Fix.** The session waits for the first segment, reads the edge's master, and cuts it down to the top rendition and its
commentaries. A commentary's playlist is read after the picture's, so only the picture's `wait` judges the edge. A change of
language changes the commentary.

Two reads can now be open at once. The later answer from the old edge used to move the viewer back, so an answer moves the
viewer only if no other has done so meanwhile.

**A mistake in the first fix.** With a master, the distance from live was set only after hls.js had picked its start, at three target
durations. Viewers began 18 s behind, on segments that had no receipt. Every test joined near the first segment, so none saw it. A run of the
whole job did: the page had shown 63 segments and was billed for 61. "starts two segments behind the newest…" now tests it. That test
showed an older fault too: with 1 s segments, hls.js kept the edge's target duration of 5 s behind. The module now states at most three segments.

The tester of these fixes, a model, found two more. A change of language froze a viewer who was 70 s behind, since hls.js began the new
track at the live edge. It is now told to load from the playhead. And the commentary ignored a change from another device. It now follows the
newest preferences that any segment states.

**Options.** Handing hls.js the whole ladder would let it choose by the viewer's line. But each rendition would need its own
`wait`, and the edge already puts a lower one in the top one's place when it must.

**Test.** "plays the commentary in the viewer's language, and follows a change", in `tests/web/player_commentary.test.js`.
