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
