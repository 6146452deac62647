# A change after a long pause stalls the player module on a line with little room

Open. No fix has been tried, and it has no test.

**Found by** the tester of the last fixes for viewers, a model.

**How it showed.** With 3 Mbit/s of video on a line of 4, a viewer paused for a minute, played on and changed sponsor. The picture stalled 12 or 13 times, for about 8 s in all. With no change it did not stall.

**Cause, by reading.** `replaceStale` keeps the time for one download, and empties the rest of the buffer. Live segments go on taking a share of the line, so the rest comes back more slowly than it plays.
