# Thin links

## The problem

With 500 KB segments on real machines capped at 400 Mbit/s, thousands of segments were late, viewers moved with no fault, and joins went to 168 an
edge where 120 was meant ([the runs](overload-without-collapse.md#on-real-machines)). Under HTB on one host none of that happened. We had guessed
at one long queue, in which the last viewer and the keepalives wait for over a second.

## The cause

We timed a TCP handshake with one edge five times a second, and read the edge's retransmissions. The guess was wrong. A handshake took at most 80 ms
on a 30 ms path, or else 1,050 ms, which is a lost SYN-ACK. So the queue held about 50 ms, and dropped the rest. The edge retransmitted about 1,000 packets in
a burst that needed 1,200. What was lost waited for TCP's timeouts, keepalives included, so fallbacks took over viewers of a healthy machine. HTB hides this,
since a queue on the sender's own host pushes back on its sockets.

The 168 was a second fault. The limit was slots over the link's busy time, and a viewer who has just joined or moved has a slot but was not in the burst.

## Options

| Option | Outcome |
|---|---|
| A window on all unacknowledged bytes | Not built. A viewer on a slow or dead link keeps its bytes in the window, and enough of them stop everybody. |
| Pacing at the best delivery rate so far | Not built. If viewers are the slow ones, the rate falls until the burst is as long as their downloads. |
| Backing off on loss | Not built. Viewers' own paths lose packets too, and it keeps the queue full. It is what a link with under 10 ms of queue would need. |
| **A window on bodies that no later body has been seen to pass, sized by the delay to a first acknowledgement** | Chosen. A viewer's own link is idle when its body starts, so that delay is the shared queue. |

Heads leave at once, and a waiting viewer gets one byte of its viewer box every 200 ms: a head alone keeps our player for only 1.4 s, and a link that is 80% full
needs 1.6 s. A scheme that goes by delay can be starved by traffic that does not, so the least delay of the last 10 to 20 s is discounted, and no body waits over 1.8 s.

Bodies under 16 KiB are left alone. A head of their own would double their cost, and we could not have tried the change at full size.

## On real machines

One-vCPU edges, one a site, capped at 400 Mbit/s, with viewers on two other VMs 30 ms away, over HTTPS. Each row is one run, and totals were exact in all.
The first three have 3 sites and last 76 s: half full, a site killed, then a crowd. That site had about 110 viewers, who have to move.

| Step | Late | Moves | Retransmissions a burst | Join limit (120 meant) |
|---|---|---|---|---|
| Before | 92 | 593 | about 1,000 | 113 to 154 |
| The window, with the limit from drain times as before | 307 | 144 | about 3 | up to 175 |
| The limit from the rate at which waiting bodies leave | 0 | 115 | about 3 | 121, but 166 just after the kill |

The second step was worse than none: orderly bursts made the median drain time short, so more viewers got in. Then the limit was divided by viewers served, not slots.

With 4 sites, where 135 is meant, a harder case: the crowd comes first, at 12 joins a second an edge, and a site is killed when all are at their limits.

| The limit is | Viewers an edge | Links after the kill | Late |
|---|---|---|---|
| The greatest of three windows' | 162 | 108% | 8,011 |
| **The newest window's** | 139 | 92% | 0 |

The first measure of a link is up to twice too high, since the window is still growing, and it stayed in force for three windows.

A later seed of that case had 25 late, with the links at about 92%. So joins now leave 15% spare after the worst loss, not 10%.

### The finished design

Totals were exact in every run. The first row is from cd51239, which still left 10%, and the rest from c3aee01.

| Run | Viewers at the peak | Late | Longest wait, ms |
|---|---|---|---|
| The scenario on 18 two-vCPU edges, with viewers on six other VMs | 2,177 | 0 | 1,780 |
| The same on 4 one-vCPU edges, three seeds | 512 to 525 | 0 | 1,745 to 1,947 |
| The harder case there, three seeds, the failed one included | 641 to 652 | 0 | 2,130 to 2,173 |
| The harder case, with a fifth stock players and a tenth slow viewers | 659 | 8 | 2,238, those 8 apart |
| `thin-links.toml` at its own size under HTB on one 8-vCPU VM, three seeds | 2,004 to 2,127 | 0 | 1,711 to 1,816 |

Of those 8, the four that were printed were of slow viewers, last at the restarted site, that recorded no failed request. The load generator plans a slow viewer's stalls while its join is
still being refused, so one can be put off until it runs into the next, and together they pass the 20 s that the checker allows. That is our reading of the code, and we did not prove it.

## What went wrong

- **The window shrank for the wrong sample.** It was first sized from one sample of a round. In the simulator a distant viewer at the end of a burst halved it, and a burst
  of 100 ms on a fast link took up to 220. It now takes the round's most bytes, least delay and least round trip.
- **A crash.** A waiting body that went to a write thread had a null buffer at its front. Every real run had one thread an edge, and the unit test used a `tail`,
  which viewers' segments do not. A ladder rehearsal with five threads found it.
- **Stock players behind a burst.** They ask at any moment, and the rehearsal's allow 800 ms for a whole segment. With a fifth of the viewers such, the harder case had 766 late.
  Their bodies now go first, and it had 4.
- **The released C++ player** allows the whole response 500 ms past `wait`. It gave up on segments that were arriving, and the harder case had 8,669 late, though that run also had the
  limit that was too high. No order of sending can serve it on a link that needs 1.4 s.

## A lower rendition

| Option | Outcome |
|---|---|
| Leaving rungs out of new master playlists | It reaches nobody who is already watching, and those who join then never get the rung back. Kept for ffmpeg, which has no other way. |
| Pacing, so that players step down by themselves | Not built. A player steps down only when segments take about their own length, which is already late. |
| Another rung's bytes under the same name | The player would hold the wrong init. |
| **The playlist names the other rung's segments and init** | Chosen. hls.js has followed a new `EXT-X-MAP` with no discontinuity since 2021 (its pull request 4238), and late renditions already rely on that. |

The name differs only in its query, so that a player which changes machine sees the same path for a number.

`experiments/lower_rendition/run` holds hls.js, Shaka and video.js to a 2.4 Mbit/s rung, and cuts their edge's link to 6 Mbit/s for 40 s. No player reported a decoding error in any run.

| Trigger | Segments | Time lost by hls.js, Shaka and video.js |
|---|---|---|
| Bodies wait for the link | Whole | 8.7, 12.5 and 0 s, and growing. Three viewers never fill a window, so nothing was lowered. |
| Or most downloads take 85% of a segment's length | Whole | 0, 3.9 and 0 s |
| The same | Five parts | 4.2, 28 and 0.5 s. No part takes that long. |
| **Or of the length of what was asked for** | Five parts | 0.8, 0 and 1.8 s |

The last 1.8 s came when the top rung was tried again too soon. Each such failure doubles the wait. Drain times had to be weighted by bytes, or playlists and sound made the median.

### Under load, on a very thin link

Three sites of one edge under HTB at 100 Mbit/s, with `--ladder 540:2400,360:900 --pixels`, a crowd, and then a site killed. A link carries about 52 viewers, so joins should stop near 31. Each row is one run of the same seed.

| Step | Viewers an edge | Late, of about 7,500 |
|---|---|---|
| As above | 41, and 50 on the restarted edge | 49, all on that edge |
| A restarted edge keeps to the others' limit until its own has settled, sound counts, and late viewers cost a rung | 43 | at least 55, after the kill |
| **The time to drain may add up to half to the link's time** | 40 | 30 |
| The same from its 90th percentile (not kept) | 39 | 31 |

Each time the lower rung ended the lateness within about 10 s. The limit settles near 33, but its first values are 40 to 87, and joins that got in stay. With 1,500-byte packets a socket can hold most of a body after its first
acknowledgement, so bodies leave faster than they arrive, and the first window is a third of a second of this link. Counting acknowledged bytes is the next thing to try. We did not run this again with 15% spare.

## Gbit/s a core

At 720p over HTTP we were at 65% of nginx (28 against 44 Gbit/s a core, one run), which copies nothing. Nine tenths of a personal segment is one or two buffers that every viewer
shares, so those now go by `sendfile` from a file in memory, once eight viewers have had them. [The table below](#sending-real-video-in-030) has the result: a median of 87 to 90%, with a wide
spread on a shared host. Over HTTPS we were already ahead.

Our first benchmark had each viewer ask at a random moment for an old segment. That gave 11 against 18 with or without `sendfile`: at 150 requests a second, waking the
loop and a compositing thread for each cost as much as the bytes. Stock players ask like that, so on a lightly loaded edge they cost more than the table says.

## A viewer who stops reading

With few viewers, one who left a response unread for 3 s was the median download, and had the top rung withdrawn for the whole machine. Leaving out all time that the receiver's window
limits would also hide a proxy that throttles. So a sample is dropped only when the kernel has sent it nothing for 1 s because its window is closed.

## Sending real video, in 0.3.0

`python3 bench/scale/video_throughput.py` has wrk fetch every live segment from one edge on one core, for 600 viewers at 720p and 3 Mbit/s, or
`--viewers 400` at 1080p and 6 Mbit/s. nginx then sends one of those segments as a static file. Three runs each, on loopback on a shared AMD EPYC host:

| Gbit/s a core | Personal | nginx, one static file | Share, by run |
|---|---|---|---|
| 720p, HTTP | 35 to 42 | 43 to 46 | 78%, 87%, 98% |
| 1080p, HTTP | 27 to 31 | 30 to 47 | 58%, 90%, 101% |
| 720p, HTTPS | 11.8 to 14.3 | 8.8 to 9.9 | 119%, 124%, 163% |
| 1080p, HTTPS | 8.9 to 10.7 | 7.1 to 7.7 | 116%, 139%, 146% |

On a link of 400 Mbit/s, 17 such 720p viewers have a whole segment within 300 ms of its last byte reaching the site. With five [parts](../docs/low-latency.md)
92 do, and 64 have every part within 300 ms (`unshare --map-root-user --net python3 bench/scale/video_parts.py`).
