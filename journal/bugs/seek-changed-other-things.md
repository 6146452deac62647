# A seek undid the viewer's subtitles, pause and speed

**Found by** the model that tested playback, and two models that tested the pages in Chromium.

**How it showed.** After a seek, subtitles were back at their default, a paused video played, and old video ran 10% fast. A reload also turned subtitles on, and they stayed in Spanish when the language became Arabic.

**Cause.** A seek loads the source again, so hls.js chose its tracks afresh, and the wait was taken for a stall. Subtitles that were off could not be told from subtitles that the viewer had turned off.

**Fix.** `Subtitles` keeps the track and whether the viewer has declined them. A seek keeps the commentary and the pause, and only a stall at the live edge is made up for.

**Test.** `tests/web/seeking.test.js`.
