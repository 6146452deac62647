# On a slow line the sound played on past a late picture, and a segment was skipped

**Found by** a viewers tester, a model.

**How it showed.** A viewer who was behind live changed sponsor while the line dipped to half the video's rate. The page showed
segments 0 to 6 and then 8 to 17. In another run four segments were counted with at most one frame drawn.

**Cause.** After a change the buffer is fetched again, and the small sound segments come first. Chromium plays sound for up to 3 s with no
picture before it stalls.

**Fix.** The loader holds a segment of sound while the picture of that number, or an earlier one, is on its way. Both then run out together.

**Wrong at first.** Holding it from the very start stopped everything: hls.js appends no picture until it has seen the sound's codec.

**Test.** "lets no sound play on past a picture that is late", in `tests/web/player_commentary.test.js`. Without the fix it played 2.9 s.
