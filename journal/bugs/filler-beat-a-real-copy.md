# A twin's filler beat the other's real frames

**Found by** a model, which dropped the live `ingest`'s feed for 1 s. Viewers got 13 to 26 still frames, although the [twin](../twins.md) had the real ones.

**Cause.** `ingest` fills a hole with its last picture, so its segment came on time, and origins chose between copies by time alone.

| Option | Why not, or why |
|---|---|
| `ingest` holds filler back for a while | It would have to guess how far behind its twin is, and a hole in both would always wait that long. |
| A request header | An upload in parts has sent its headers before the hole. |
| **The brand `slat` in the fragment's `styp` box** | Chosen. DASH-IF's Live Media Ingest marks filler in this way, and players ignore it. |

**Fix.** Filler and [a short last segment](short-last-segment-of-a-twin.md) are now one case. A flawed copy waits while a twin that is still heard may bring a better one.
A flawed part is passed over. The end of its upload cannot be staged, since its first parts are sealed, so that request steps aside in its lane until the twin's copy has decided.
The upload keeps its segment open meanwhile, or a twin that had just died would cost the rest of it.

**The price.** A hole that both have is published at the pace of the later twin. And if both fail within one segment, viewers can get filler. The seeded test found
that: a twin took over from a stalled one, and then had a hole of its own. The first could not have come back in any case, since a live encoder's parts do not start with key frames.

**What real processes then showed,** on a starved host:

- One repeated frame got through. A lone repeat is not marked, since a source that runs a little slow needs one now and then, and this was the first of many and the last of its segment. It is now marked if more will follow.
- 40 frames were lost. The twin closed the open segment short, and before its next write, the live encoder's backlog opened the following segment. So a live segment that leaves a hole now waits for a twin too.

**Tests.** `Twins.GiveFillerOnlyWhereBothHaveIt` and `TwinsInParts.GiveEveryRealPartOnceThroughStallsAndFiller` are seeded. The other `TwinsInParts` try each part, with the twin from 150 ms ahead to 5 s behind.
