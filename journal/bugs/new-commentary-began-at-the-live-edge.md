# A viewer who was behind live, and chose a language not yet heard, was frozen

**Found by** a viewers tester, a model, reading [an earlier fix](module-played-no-sound.md) for the same freeze.

**How it showed.** After a pause of 12 s or more, a new language gave 3 s more of picture and then "Loading…". Four minutes later the
page jumped over 130 segments.

**Cause.** The module told hls.js to load from the playhead, and not to seek there. With that flag hls.js forgets the position, and
begins a track whose playlist it has never read at the live edge. The earlier test turned back to a track that it had already played.

**Fix.** The flag is gone. hls.js seeks only forwards to its start, so none was needed. The module has since [stopped restarting the load](new-commentary-skipped-a-segment.md).

**Wrong at first.** A test that made the change while playing passed without the fix: hls.js began at the live edge, but went back and filled the hole.
The test now makes it during the pause, which freezes the picture, and also asserts where the track begins.

**Test.** "plays on from well behind in a commentary that it has not heard yet", in `tests/web/player_commentary.test.js`.
