# A change after a long pause stalled the player module on a line with little room

**Found by** the tester of the last fixes for viewers, a model.

**How it showed.** With 3 Mbit/s of video on a line of 4, a viewer paused for a minute, played on and changed sponsor. The picture stalled 12 or 13 times, for about 8 s in all. With no change it did not stall.

**Cause.** `replaceStale` keeps the time for one download, and empties the rest of the buffer. The session learns of each live segment by downloading it, which took
half of the line, so the rest came back more slowly than it played.

**Fix.** While the buffer is shorter than usual and older segments are still to be fetched, the module puts off asking for the next live one. It waits for at most eight
times as long as a download takes, so on a fast line nothing changes. With the line limited in Chromium, the minute after the change had 14 stalls before, and none for either of two viewers after.
The buffer held 4 to 6 s, and the new sponsor came at the same segment.

**Options.** Emptying less would only put the stalls off, and the change with them. Reading the playlist without the segment would free the whole line, but the wait for a segment is also how
the session notices a failed site.

**Test.** "refills its buffer after a change before it gives a slow line to live segments", in `tests/web/player_buffer.test.js`.
