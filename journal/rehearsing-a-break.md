# Rehearsing an ad break

## The problem

A break had never run under load. A rehearsal compares every answer with what was published, but an ad's bytes are encoded by an origin, so the rehearsal has never seen them.

## Telling which ad an answer has

| Option | Verdict |
|---|---|
| Believe the viewer box | It would pass an edge that named one ad and sent another. |
| Encode and stitch the ads again in the rehearsal, and compare bytes | It would check that code with itself, and x264's output varies with its threads' timing. Not built. |
| **Put three grey bars in each ad, which spell its number and its second** | Chosen. A worker decodes each distinct key frame once, and every other copy of that second must have the same slices. |

The order of a viewer's ads, and the segment in which each event falls, come from the product's own pure functions. Unit tests cover those.

My first bars missed their sampling points at 180p. I blamed cropping, but a small rendition is shrunk to make room for its bands.

## Under faults

Two runs of 150 viewers each had two breaks, a frozen site, a site that restarted, and the leading origin killed just before a break. One was encrypted and in parts, and the other had viewers who rewind. Neither had a violation.

In another, a local VAST server chose each of 2,000 viewers' ads, unlike the house ads, and a site was killed in the break. Every viewer kept its ads. All 30,000 events were counted once, and the final bill had the same.
The server heard 29,980 beacons, and none twice. A shorter form of that run found [two faults in packages](packages.md).

## What a break costs

The goal was a headline at most 10% higher. `scenarios/ad-break.toml` and `ad-break-control.toml` were played in turn, with 3,000 viewers, the nodes on seven cores and the viewers on five others.
The host's remaining cores were busy. Every run had a good share of 100% and no violation. Times are in ms, with the break and then without it.

| Seed | Headline | Worst segment's p99, from 30 to 64 s | Median segment's p99 then | Nodes' CPU, s |
|---|---|---|---|---|
| 1 | 135, 177 | 127, 104 | 85, 84 | 69.7, 71.0 |
| 3 | 179, 162 | 113, 104 | 77, 82 | 68.9, 67.4 |
| 4 | 76, 82 | 89, 88 | 58, 67 | 66.6, 66.6 |

The median headline meets the goal, and seed 3 misses it at 10.5%. That run's worst segment was at 11 s, while viewers were joining and the last ad was being uploaded. Runs differ far more than a break does.
An ad's segment is cheap, since it has no bands of the viewer's own. The slowest segments of a break are those in which viewers come back to the match. I did not profile why.

Seed 2 gave 162 and 581 ms, and is left out because I overwrote the program's modules while it ran.

## The profile

Three more pairs were played with new seeds, the nodes on six cores and the viewers on four. The host's other cores were again busy. `perf` sampled the edges 299 times a second, for 32 s from 38 s after the command began.
The first two pairs ran on b4db0f60, and the third on 9a4964af. No run had a violation or a late segment.

| Seed | Headline, ms | Nodes' CPU, s | Edges' samples |
|---|---|---|---|
| 4401 | 154, 210 | 65.9, 70.9 | 3,786, 5,129 |
| 4402 | 155, 536 | 65.0, 69.7 | 4,004, 5,245 |
| 4403 | 155, 177 | 67.1, 67.7 | 4,882, 5,126 |

Every pair meets the goal, though nothing was made faster. The control's 536 ms is unexplained. In seed 4401, the functions for ads had 0.8% of the samples.
In the first two seeds, a segment's p99 fell from over 60 ms to about 25 as the break began, and rose again when the site was lost. So the earlier 10.5% was most likely the difference between two runs.

## Four more pairs

These ran on 59b23d5a, on twelve cores of their own, while the host's other twenty did other work. The first pair ran in turn, with the nodes on seven cores and the viewers on five.
Its runs differed so much that the others ran side by side, to meet the same host at the same time. Each then had four cores for the nodes and two for the viewers, and they swapped cores after each seed.
No run had a violation or a late segment.

| Seed | Headline, ms | Nodes' CPU, s |
|---|---|---|
| 4451 | **684**, 97 | 68.8, 63.2 |
| 4452 | 330, 326 | 77.7, 76.3 |
| 4453 | 408, 583 | 73.5, 71.4 |
| 4454 | 539, 720 | 76.9, 75.6 |

Three pairs meet the goal, and seed 4451 misses it sevenfold. In that run several edges slowed down together one segment before the site was killed, and the viewers' own loops lagged by up to 135 ms, against 27 in its control.
That suggests the host, but the run was not profiled.

## Cues through a lost site

Nine matches took their breaks from nine kinds of cued source, on one cluster. The viewers' site and an origin were killed 1 s after the first ad was fetched. Every viewer's frames were right, into the ad and out of it.
