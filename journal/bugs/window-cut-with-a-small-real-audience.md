# With a few dozen viewers of real video and sound, an edge can still cut its window too far

Open. **Found by** the clients tester, a model.

**How it shows.** Six edges send a ladder of up to 3 Mbit/s, with separate sound, to 121 viewers on lines of their own. A site is killed half way.
The edges call themselves short of network, withdraw a rendition and refuse a few joins. All lines pass through one process on a busy host, and the
median segment takes about 850 ms in every run, so they do share a bottleneck. But the window makes it worse:

| Run | Viewers refused | Late |
|---|---|---|
| As it is, twice | 5 and 6 | 5 of 9,494 and 45 of 6,810 |
| With `link_queue_ms=10000`, so that nothing cuts the window | 0 | 1 of 6,960 |
| Sound teaches nothing while video is under way | 5 | 2 of 6,898 |

**Cause.** Not shown. One cause is that sound waits behind its own viewer's video, on another connection, and that delay is taken for a shared
queue. Leaving sound out did not stop the refusals. It was also unsafe: one slow download would have hidden a full link from an audience with
small segments.

**Left to try.** With 15 viewers an edge, five probes are a third of a burst, and one cut takes a sixth of the window. Cuts could be bounded for
each burst, or left to TCP while all first flights together are small.

**Test.** `sound.known_issue_that_queues_behind_its_viewers_video_cuts_the_window` shows the one cause.
