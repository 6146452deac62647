# Personal ad breaks with no discontinuity

## The problem

Half time had no ads. Stitchers usually give each viewer a playlist of their own, with a discontinuity round each ad. Players' issue trackers are full of
what follows: sound out of step, clear ads in encrypted streams, and renditions whose discontinuities differ. Here playlists are shared, and a match has one timeline.

## Where the ad goes in

An edge reads all media through one function, which retimes it and then encrypts it. An ad replaces the samples between those two steps, so bands, keys, parts and
streaming needed no change. The result is the plain segment of another source, and viewers at the same point of the same ad share it.

## Making an ad decode under the match's init

| Option | Verdict |
|---|---|
| Encode with `ingest`'s options, and compare the parameter sets | It works only for our own encoder. Not built. |
| Parameter sets inside the ad's samples | An `avc1` track may not change them, and the return to the match would need its encoder to repeat its own. The encrypter and the splicer read slice headers by the init too. Not built. |
| **Encode with the same coding tools, and write each slice's header again** | Chosen. Only entropy coding, the 8x8 transform, constrained intra prediction and the chroma offset affect a slice's data, and x264 can be told all four. |

A test decodes two ads inside x264's High profile with B-frames, its Baseline profile at 29.97 frames a second, and its Main profile with other ids, and checks every frame.

## Lengths

If ads began only at segments, four of 15 s would need 64 s, and a 60 s break would sell three. So an ad has a key frame every *slot* of about a second, and two can share a segment.

I first meant to place a segment in the break by its timestamps. But requests arrive before their segment, and an open segment has no length yet. So every segment takes the same number of slots,
and its ads follow from its number. The price is that a segment of another length cuts or repeats some of an ad.

Sound is taken by time, to the nearest AAC frame. The error is the same throughout an ad, so nothing is skipped between segments. The test predicts each sample of a tone from the two before it.

## Counting

[The plan](ledger-records.md) was five bits for each ad in the session's control record, with a new kind of receipt. That would have touched players, rounds, totals, bills and deliveries.
A segment earns a session one receipt anyway, and an ad's segment shows no sponsor. So its receipt names a counter in the sponsor's place, and none of those changed.
Counts are kept in arrays by index, and counters start at 1,000, so a shard's report grows by about 1 KB once a match has had a break.

**A wrong guess.** I placed quartiles by the ad's whole segments. A test over every length and offset found one counted before it was reached: 8 slots of 11 passed for three quarters. They now go by slots.

## An ad server's decision

| Option | Verdict |
|---|---|
| Ask at the break | 400,000 requests a second for the final, with video waiting for them. Not built. |
| Carry the decision in lease rounds | Every round of every match would grow. Not built. |
| Reserve it, as a change of preferences is | Two round trips, to settle a race that needs two edges serving one session. Not built. |
| Merge it into the session's record, where the earliest wins | Built first. [A failover could change an ad](bugs/failover-changed-an-ad.md). |
| **The same, where the edge that last took the viewer wins** | Chosen. An edge reads it and writes it back when a viewer comes, beside the lease. |

A break uses a decision only if it is dated before the break's start, so every edge makes the same choice between it and the house ads.

## What a second model found

- An ad with no sound was accepted and never shown, because a clip with no samples got no page. A broadcast file with a stream for each channel lost its right one. Both are fixed.
- In parts, an edge that has just restarted lacks the creatives, and answers a later part with the match, after another edge sent the ad's first parts. The rest of that segment is garbled.
  It could refuse instead. But it cannot know what the other edge sent, and if no edge had the creative, the refusals would make live video wait for an ad. It now sends a slate for the rest of the segment, which needs no earlier part.
  In the other direction, an edge that has the ad cannot know that the first parts showed the match, so it sends [a lead-in](bugs/ad-garbled-after-a-change-of-edge.md).
- [Watching a break again changed its counts](bugs/rewatching-a-break-changed-its-counts.md).

## In real players

In `python3 -m ad_breaks`, hls.js, Shaka and GStreamer each showed all 200 frames of two ads in order, with none skipped on the way in or out, while their site was killed. The ads' sound was within 0.17 s of their picture,
measured in blocks of 0.1 s. hls.js and Shaka did the same in an encrypted match whose key changed every 6 s. Each was run once. [Breaks under load](rehearsing-a-break.md) have an entry of their own.

In a later run beside compilers, Shaka jumped 85 frames in parts, and hls.js's encrypted sound was 0.55 s off. So 59b23d5a was played on twelve cores of its own, once each in whole segments, in parts and encrypted.
Every player showed all 200 frames in order, with the sound within 0.16 s. GStreamer was left out of the encrypted match.

Shaka's jump [is not the ad's](bugs/shaka-jumped-in-an-ad-break.md). The late sound was not seen again.

Nine public VAST samples were served to a running cluster, with their hosts replaced by local ones. The six that lead to an ad gave that ad. The three empty ones gave the house ad, as did a server that was slow, broken or
redirected to a host that was not allowed. That host heard nothing. Four ads, from quiet brown noise to a loud tone, came out at -21.7 or -21.8 LUFS beside the match's -21.7.

## How often a creative crosses to a site

The aim is once. With the encoder stopped, a creative of 3.08 MB was uploaded to a cluster that had two working sites of three edges each, and a third site dead. The origins sent 12.3 MB and the edges sent each other 6.2 MB.
So it crossed twice to each site, because both of a site's relays asked an origin first.

Having the standby always ask the other relay would add 330 ms to live video when that relay is frozen. So it does that only for creatives, for which nobody waits.
In the same experiment, each site then took the creative's 4 pages from the origins, and passed 8 within itself.
