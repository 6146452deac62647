# Composites by standing order

## The problem

At [full size](why-it-collapsed.md), composites and the requests for them were 536 of an edge's 1,904 messages a second, and 86% of the mesh's bytes. There were three causes.

- Requests were gathered only ahead of a segment. Two thirds of the viewers are stock players, which ask afterwards at moments of their own, so each cost a request and an answer.
- Each answer carried the base, which the asker already had.
- When an owner was silent, each composite was cancelled there and asked for elsewhere.

## The design

1. **A standing order.** When a segment comes, an edge orders the next one's composites for every combination that its viewers have asked for in the last two periods. The owner keeps no state beyond that request, so a lost order costs one segment.
2. **One bundle.** An owner sends a peer all its composites at the end of the burst, and the order rides in that. A burst of over 75 ms sends what it has each 75 ms, which also shows that the owner lives.
3. **Only the box travels.** A composite of timed metadata is a box and then the untouched base, so the receiver adds its own copy. The transform is still run in full over the base. This gains nothing for a compositor that changes the picture, but [bands](bands.md) never travelled.
4. **Any other request must save 1 ms of rendering for each message.** Otherwise the edge renders it. That one rule also ends the re-asking: a silent owner's 24 composites fall to 23 other owners, and none of those is worth a message.
5. **In panic** nothing is asked for or cancelled, and no owner changes. The orders go on, since they are constant work and save most of the rendering.

## Options

| Option | Verdict |
|---|---|
| Render everything locally | By arithmetic, an edge of 1,200 viewers would make about 700 composites a segment and not 130: 164 ms and not 30. It was [played before](fewer-packets.md), with a worse tail. |
| Render locally only for stock players | No messages for them, but most of that rendering. Not built. |
| A token bucket for requests, in place of rule 4 | Six requests a second would double the messages, to save 1.4 ms a second. And it would refuse a dear compositor as soon as a cheap one. Not built. |
| Send only the proof, and rebuild the box | Perhaps a tenth of the bytes again, but it would suit only the stand-in transform. Not built. |

## Counts in a simulated site

`tests/render/traffic_test.cpp` has 25 edges with 300 viewers each, of 400 combinations at 0.25 ms. Figures are for an edge and a second, with 0.7.0's code first. Its boxes are only labels, so its bytes are left out.

| | Messages | Composites made |
|---|---|---|
| Calm | 247 → 12.0 | 8.0 → 8.0 |
| A tenth of the viewers change their choice in each segment | 247 → 12.6 | 8.0 → **20** |
| A fifth of the machines go silent | 185 → 6.0 | 6.9 → 12.9 |
| A third of these messages are lost | 401 → 13.2 | 35 → 54 |
| Half are lost, in panic (0.7.0 has none) | 488 → 12.0 | 38 → 72 |

So the price is rendering: a newcomer's first few segments are made twice in the site.

## On real processes

One site of 25 edges had two thirds stock players and 4 KB segments. The counts are over 20 s of a steady audience. These are all the runs that were made, on a machine that was busy with other work.

| Viewers an edge | Code | Messages | KB | Composites | Plain | Live viewers' wait, median and 99%, ms | The viewers' own loop lag at 99%, ms |
|---|---|---|---|---|---|---|---|
| 600, both at once | 0.7.0 | 176 | 411 | 51 | One answer | 56, 190 | 19 |
| | **Now** | **17** | **34** | 54 | 0 | 49, 168 | 15 |
| 1,200 | 0.7.0 | 216 | 531 | 65 | 0 | 34, 127 | 3 |
| | 0.7.0 | 222 | 541 | 65 | 2.7% | 34, 209 | 8 |
| | **Now** | **25** | **88** | 70 | 2.2% | 71, 280 | 25 |
| | **Now** | **33** | **107** | 69 | 4.3% | 91, 346 | 27 |
| | Now, on a starved machine that admitted under a third of them | 44 | 72 | 53 | 14% | 193, 1,051 | 76 |

With the viewers' joins included, a combination was made 1.2 times for the site, where it was 1.01. Messages pass 12 because bursts on this machine took over 75 ms.

**Only the first pair's waits can be compared.** The runs at 1,200 met different loads, as the last column shows. But a slower median there would have a cause: a bundle now also waits for
the stock players' composites, which used to be made later. By arithmetic that is about 12 ms on a core of one's own. It has yet to be timed on quiet cores.

## What failed

- **No cancelling at all.** A machine at a tenth of its speed was ejected, but went on with all its peers' work, and a simulated site had 3,067 plain or late segments. A peer that is slow but heard is told again, if a composite costs 1 ms or more.
- **Slowdowns only in reports of progress.** Healthy owners now finish before their first report, so a slow machine had nobody to compare itself with. Every bundle carries its sender's.

## What is left

Parts have no standing order. In a large site most of them fall under rule 4 and are rendered where they are wanted, which was not measured.

## Those that are waited for go first

On 36 hosts with 1,200 viewers an edge, the median wait was 41 ms, so the rise above was the busy machine's. Two causes of waiting were real all the same.

| A simulated site of five, each with 25 ms of compositing | The longest wait of live viewers, ms |
|---|---|
| One bundle, when stock players want three quarters of the combinations | 25 |
| **An order says whether viewers will be waiting. Those are made first, and leave in a bundle of their own.** | 7 |
| That, with one owner that stalls for 140 ms in every burst | 141 |
| **An owner is late once it has taken twice as long as half of the burst did,** and not after a fixed 150 ms | 56 |

The second bundle doubles these messages, from 12 a second to 24 in a site of 25. So it is sent only if the stock players' composites would take 8 ms more.
Taking composites back costs no message. Its budget rose from a tenth of an edge's own rendering to a half, since a fifth of the owners can be late at once.

With that budget and the fixed 150 ms still in force, a site in which every machine was slow made 14% of its composites twice. The comparison with the other owners replaced the fixed time, and did not join it.
Neither change has been timed on real hosts.
