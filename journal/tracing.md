# Tracing a restream to its session

## The problem

Two members with the same choices got the same picture, so a restream said nothing of its source. A picture of one's own would end the sharing of bands. So the
session has to be spelled over time, with a few variants of one band. A wrong name would shut out a paying member, so it must be all but impossible.

## What the mark looks like

| Option | Verdict |
|---|---|
| A faint pattern over a band | Not built. A band hardly moves, so an encoder at a low rate skips its blocks. By the quantiser's step, a change under about 12 levels would be lost, and more than that can be seen anyway. |
| One of four cells lit, with the reader searching for the clip's offset | Not built. The reader would need every segment's duration, long after the seals have gone. A stall in the pirate's player would put all later readings out of step. |
| **A barcode of the variant and of the segment's number** | Chosen. The number is the same for everyone, so it adds no variant. Each frame then says which segment it is of, and stalls, cuts and changes of speed do not matter. |

The code has 10 bits of the number, 2 of the variant and 4 of a check. Each bit is a light cell beside a dark one, so the reader compares neighbours and needs no fixed level.
It tries every line of the picture, so bars above and below do not matter either. Sixteen variants would halve the clip that is needed, but a minute is short enough.

A mark is a fourth member of the combination that is shown, and not a property of the source. So the base is still prepared and encrypted once.

## Why the name is right

A variant is SipHash of session and segment, under a key that is drawn for each mark and never reaches a viewer. Whatever is in the clip, each reading agrees with an innocent session
one time in four, independently. The binomial tail, times the number of sessions and marks that were tried, bounds the chance of any wrong name. A misreading can therefore only
lose the pirate. A test compares that bound with 200,000 innocent sessions.

## From a session to its member

A member's record lists only their open sessions, under a hash that is not meant to be undone. So each session's own record gained a *profile*: member, country and language.

| Who writes the profile | Verdict |
|---|---|
| The join | It would add a quorum write to every join of a rush. Not built. |
| A batch every few seconds, as for deliveries | An edge that died could leave impressions with no member. Not built. |
| **The lease round that carries the session's first draw or receipt** | Chosen. It adds no message, and each edge that serves the session writes it again. |

[The plan](ledger-records.md) had a hash that is keyed for the match, but a revocation needs the id itself. So an erasure now asks every shard for the member's sessions, and overwrites the id
with a value that outranks it. Edges write no profile until every node reports the feature, since 0.5.0 would drop it and then disagree in every repair.

## What was seen

`python3 -m restream` marked 70 s of a 720p ladder with 204 sessions, and killed a site during the mark. It ran once in the clear, and once encrypted and in four parts.

| ffmpeg's restream | Segments read rightly, in each run |
|---|---|
| 240p at 150 kbit/s | 35 of 35 |
| The 360p rendition, letterboxed, at 15 frames a second, with less contrast, in MPEG-2 | 35 of 35 |
| 360p, blurred, with noise, at CRF 33 | 35 of 35 |

Each was named alone, and its member was then shut out. The first 30 s of each clip had 10 or 11 marked segments, and were called too little.

Both runs gave the same results on 59b23d5a.
