# A viewer who was behind live, and chose a language not yet heard, was frozen

**Found by** a viewers tester, a model, reading [an earlier fix](module-played-no-sound.md) for the same freeze.

**How it showed.** After a pause of 12 s or more, a new language gave 3 s more of picture and then "Loading…". Four minutes later the
page jumped over 130 segments.

**Cause.** The module told hls.js to load from the playhead, and not to seek there. With that flag hls.js forgets the position, and
begins a track whose playlist it has never read at the live edge. The earlier test turned back to a track that it had already played.

**Fix.** The flag is gone. hls.js seeks only forwards to its start, so none was needed.

**Wrong at first.** A test that only watched the picture passed without the fix. At 10 frames a second hls.js went back and filled the hole.

**Test.** "plays on from well behind in a commentary that it has not heard yet", in `tests/web/player_buffer.test.js`.
