# After a pause of 200 segments the module counted nothing more

**Found by** the clients tester, a model.

**How it showed.** With 1 s segments and a pause of 200 s, the picture played on, but `onSegment` never ran again. None of 40
segments shown was counted.

**Cause.** The module remembered 200 segments' metadata, and let hls.js buffer 300 seconds. Each new segment pushed out one that
had not been played.

**Fix.** `web/buffered.js` forgets a segment when hls.js drops it from behind the playhead. There is no count.

**Test.** "shows and counts every segment after a pause of over 200", in `tests/web/player_buffer.test.js`.
