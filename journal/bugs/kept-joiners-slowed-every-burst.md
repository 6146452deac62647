# Joiners who were kept on a busy edge slowed every later burst

## The problem

Whole 4 KB segments [waited a fifth longer](../hd-beside-other-servers.md) than in 0.5.0. All figures here are from an idle Zen 3 VM with 32 vCPUs:

    touchline_bench --only touchline_https --cores 8 --viewers 32000 --trials 0 --seconds 12

## The causes

We had suspected the split of the connection for HTTP/2. A bisect showed that it cost nothing, and put most of the loss on a18d0250.
From then on, an edge that was over half busy with a surge kept its joiners, to save them a handshake. They never reached [their combinations' owners](../placement-by-combination.md),
so every later burst had more work. Even the benchmark's slow ramp set that off.

[Playback monitoring](../one-viewers-complaint.md) was the rest. It took 1.2% of the edges' CPU, but made the median wait 5 to 8% longer, where its goal is 3%.
By reading, a viewer's history was the only record of a response that was not prefetched.

## The options

| Option | Verdict |
|---|---|
| Never keep joiners | A loop that is full would refuse them instead. Not played. |
| Move them to their owners in spare time | A session's shard is chosen at the join, so each edge would then talk to the replicas of its whole site's shards. Not built. |
| **Keep them only while the loop is over 80% busy** | Chosen. Keeping them rests the loop, so only as many are kept as must be. Standbys still give way at 50%. |

## Results

Each cell has the headline and the median wait, in ms. The builds of each table ran in turn.

| The threshold alone | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.5.0 | 284; 62 | 333; 68 | 332; 67 |
| At 50% | 365; 75 | 414; 84 | 345; 80 |
| At 80% | 321; 69 | 316; 68 | 406; 73 |

| With the prefetch too, and [cheaper handshakes](../cheaper-handshakes.md) | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 0.5.0 | 313; 60 | None, with 139 late; 145 | 285; 62 |
| 3f537e34 | 313; 67 | 493; 79 | 293; 64 |

The second pair says nothing, since the vCPUs waited 477 and 307 s for their host. In the other two the headline is within 3% of 0.5.0's, and **the median is still 3 to 12% longer.**
The prefetch was not timed alone, so monitoring's goal is not shown to be met.
