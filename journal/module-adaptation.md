# The player module adapts to its line

**Problem.** On a line of 800 kbit/s the module stayed at 360p, and played 16 s of video in 30 s. Stock hls.js went to 180p and never stalled. The module shows
hls.js one rendition, because its session must download each live segment before hls.js hears of it. That download is how a silent site is found in 180 ms.

| Option | Outcome |
|---|---|
| Show hls.js the whole ladder | The session would have fetched the next segment of the old rendition at every change, on the line that can least afford it. hls.js's rule for abandoning a download would never see one. Not built. |
| **The session chooses, with hls.js's estimator** | Chosen. A lower rendition enters the one playlist as it does when an edge withdraws one, so failover is untouched. |

What the estimator is given:

- A whole segment is timed from its head to its end, so the wait for the encoder is left out. With a CDN, the CDN's download is timed.
- A stream is timed without its longest gaps, one for each of the edge's writes. That overstates a line whose parts fit in one or two TLS records. So only a viewer
  at the top rendition streams, where too high a figure can do no harm. A viewer below it is spread out by its own line anyway.
- The averages weigh seconds of downloading, so they are slow to fall from 20 Mbit/s to 0.8. A download that outlasts its segment therefore resets them, as hls.js does when it abandons one.
- After half a segment's time, a download is given up if the lowest rendition would come well before the rest of it. That is judged only as bytes arrive, so silence is still left to hedging.

**Measured** in Chromium with its own throttle, on a busy host, with rungs of 720, 360 and 180 lines. There was one run of each.

| Case | Result |
|---|---|
| A start on 800 kbit/s | The first picture came after 2.2 s, at 180p. There was no stall in 54 s. |
| 20 Mbit/s falls to 800 kbit/s, streamed | One download was given up after 1.4 s. There was no stall. |
| The same, with video from nginx | There was no stall. |

**A wrong guess.** I kept hls.js's half-lives of 3 and 9 s. Back on 20 Mbit/s, the first step up then took 12 s or more, because a download of 60 ms weighs so little. They are now 1 and 3 s.
