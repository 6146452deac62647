# A long burst of HD gave up its overlays before they could be drawn

**The problem.** `touchline_bench --hd --cores 1 --trials 0 --viewers 1000` had 2,711 plain answers on an idle machine, although drawing all of a segment's bands takes about 45 ms.

**The cause.** Composites are given up early enough for everyone who still waits to be sent plain video by the deadline. With HD that lead is most of the deadline, so they could be given up at the first review, 25 ms after the base came.
Plain HD takes as long to send, so nobody got video sooner. On one core the compositing thread also got more work only when no write was ready, which kept most viewers waiting.

**The fix.** Where composites are spliced from bands, the lead counts only once they have had 300 ms, and the thread draws them beside the writes. A painter that is stuck therefore delays plain video by at most 300 ms more than before.

| 1,500 viewers offered to one core, one run each | Plain answers | Slowest 1% |
|---|---|---|
| Before | 5,289 | No figure, since a plain answer counts as an endless wait. 816 were admitted. |
| After | 0 | 1,518 ms, with 1,235 admitted |

The two changes were measured only together. `render_cache.bands_are_not_given_up_because_the_burst_is_long` tests the first.

**Not built.** A composite whose bands are all drawn could be joined on the loop and never be given up, as a part with no bands is. That would also help viewers who are behind.
