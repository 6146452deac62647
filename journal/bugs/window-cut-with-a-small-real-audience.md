# With a few dozen viewers of real video and sound, an edge took its link for full

**Found by** the clients tester, a model.

**How it showed.** Six edges sent a ladder of up to 3 Mbit/s, with separate sound, to 121 viewers on lines of their own. A site was killed half way.
The edges called themselves short of network, withdrew a rendition and refused a few joins.

| Run | Viewers refused | Late |
|---|---|---|
| As it was, twice | 5 and 6 | 5 of 9,494 and 45 of 6,810 |
| With `link_queue_ms=10000`, so that nothing cuts the window | 0 | 1 of 6,960 |
| Sound teaches nothing while any video is under way | 5 | 2 of 6,898 |

All lines passed through one process on a busy host, and the median segment took 850 ms, so they did share a bottleneck. That script was lost. In a new
one, three processes carry the lines and measure their own lag: 2 or 3 ms for the slowest 1% of packets. The median segment then takes 390 ms, and
**the old code refused no join in four runs.** It did show the first two causes below, though other edges still had room.

**Causes.**
1. Downloads counted as slowed once a quarter of connections had, whichever they were, and half of all connections carry sound. On lines of 5 to
   12 Mbit/s, an edge with four viewers was full for 10 s, with a window that had never been cut.
2. Any wait for the window gave the link's speed. A new window of 4 MB holds five segments, and takes some round trips to grow. Edges on a clear
   link measured 330 to 600 Mbit/s, and one with 15 viewers set a limit of 29.
3. Sound waits behind its own viewer's video, on another connection, and that delay was taken for a shared queue. Only simulations show this.

**Fix.**
1. The fastest quarter of downloads must itself be slower than it has been, and more than one connection must show it. Sound is not timed. A smaller
   segment that takes no longer than its connection's best has not slowed.
2. A wait gives a speed only once the network has cut the window, or under `burst_mbit_s`.
3. A segment names its viewer. Sound that leaves while that viewer's video is unacknowledged can lower the estimate of the queue, but not raise it.

**Options for the third.** *Own lines* is 150 simulated viewers on lines of 5 Mbit/s: in how many of 30 seeds a link's speed was measured at all.
*Shared* is three edges that fill one link to 60% with video of 115 KB, each followed by its sound: in how many of 60 seeds any video was late.

| Variant | Own lines | Shared | |
|---|---|---|---|
| As it was | 11 | 0 | |
| Sound teaches nothing once its video has been sent | 4 | 18 | On real processes, one of seven runs had 22 late. One of seven had 8 late before. |
| The same, with the least of five delays for video that follows sound | 2 | | A single edge's full link dropped 1.8%, and not 1.1% |
| The least or second least of five delays, for every probe | | | Tests of full links with small segments fail |
| Sound teaches nothing while its video is unacknowledged | | 0 | 36 if each viewer asks for sound 40 ms into its video |
| Such sound cannot raise the estimate. **Kept.** | 5 | 0 | 24 in that case |

**Cost.** Where every viewer asks for sound 40 ms into its video, behind a shared link, 24, 8 and 0 seeds of 60 have late video with segments of 115, 200
and 390 KB. Before, 5, 24 and 6 did. With the first two sizes the link drops about 3%, where it dropped 2%.

**What remains.** Video can still wait for one flight of its own sound, 23 ms at 5 Mbit/s. In those five seeds the edge took a burst to need at most 370 ms
of its link. Joins stop at about 1,200 ms.

**Wrong guesses.** That the window's cuts refused the joins: the only full edge that was seen had none. And that a full link could do without
sound's samples. They probably matter because they come last, and show that the queue has emptied.

**Tests.** `real_audience.*`, `separate_sound.*`, `edges_with_sound.*`, `download_times_test.*` and
`sound.that_queues_behind_its_viewers_video_does_not_cut_the_window`.
