# Plain video by what it saves, and by the viewers' own deadlines

## The problem

Edges that lost nine tenths of their processor [were late in about half of the runs](bugs/slowed-edges-are-still-late.md), although plain video fitted. `stall-on-slow-hosts.toml` did worse than in 0.5.0.
And an edge sent only plain once a burst took 550 ms to write, whatever the reason, with two exceptions on top of that rule.

We logged each edge's waiting requests, its estimates and each class's processor time every 50 ms. That showed three causes.

1. **A loop that waits for composites sleeps through its loss.** It writes a few responses whenever it wakes, so they seem as quick as ever. One edge put a burst at 64 ms, when half of it was still unwritten after 560 ms.
   It therefore chose 204s over plain, and began them late. The simplest players left after 800 ms, and their new connections held up the next edge. Bursts that were plain from the start mostly took 200 to 580 ms.
2. **The plan gave the writes the whole loop.** In a long burst, the other classes' minimum shares come to half of it.
3. **Nothing counted a backlog's work.** A viewer's cost fades while the encoder is stalled. The edge then waited for composites for each of seven segments, with few responses ready, and each took about 500 ms.

## The rules now

Plain must save most of a viewer's cost, as before. An edge then sends only plain in two cases.

- Its loop goes without a processor for over 250 ms of a burst. That is all that plain can take off a burst, so a long burst on cores of its own keeps its overlays.
- The work that is due would fill 90% of a period. A backlog counts by the timed cost of a segment, which a stall does not change.

If compositing and the loop both get under a quarter of a processor, the edge also counts the requests whose `wait` ends within 300 ms. It gives its composites up if they are too many to answer twice.

Both exceptions have gone. A third, for the period after a freeze, became part of what a wait is: `delay_meter` counts it from the end of the last freeze.

## Each change

These are all the runs on cores that nothing else used, on a Zen 5 VM whose other cores were busy. Three slowed edges and their viewers had five cores. The stall had ten.

| Slowed edges | Runs with late video | Requests given up in a run |
|---|---|---|
| 6f53dc09 | 2 of 6, with 24 and 62 | 1,579 to 3,919, in the four that we counted |
| With the two cases, and writes planned on half of the loop | 1 of 4, with 668 | About 500 to 4,900 |
| With the count of requests whose `wait` is ending | 0 of 8 | 0 to 994 |
| Allowing 100 ms for answering twice, in place of 350 | 0 of 8 | 0 in seven runs, and 21 |
| **Allowing 175 ms** (bc052079) | 0 of 2 | Not counted |

We had expected the second row to be the cure. It was not, because it still trusted the writes' own times.
With 100 ms, or 150, a simulated slow machine gave up overlays that its peers would have made in time. So 175 ms is a compromise that we found by trial.

| The stall | Seed | Late | Of those, in the backlog | Plain |
|---|---|---|---|---|
| 0.5.0 | 22 | 2,641 | 2,551 | 43,172 |
| 6f53dc09, twice | 22 | 5,671; 4,631 | 5,669; 4,631 | 38,224; 34,386 |
| With the two cases | 22 | 61 | 0 | 66,511 |
| With the count as well | 22 | 33 | 0 | 62,694 |
| 0.5.0 | 9511 | 2,534 | 1,105 | 45,411 |
| bc052079 | 9511 | **6,515** | 6,515 | 104,145 |

**The last pair is worse than 0.5.0.** [Later code did better on that seed](load-beside-the-last-release.md). The rule did act, since 99% of the backlog went out plain. From second 18 the servers used 42 s of processor, where they used 52 to 58 s in the three other runs that we looked at.
So they may have been slowed further, but we have not shown that. The price of the rule is clear in every run: a slow edge's backlog has no overlays, where 0.5.0 kept over a third of them.

## Dropping the first case

Later trials on starved hosts showed that the rule on 250 ms without a processor sent 4,188 plain segments where 15 were needed. We deleted it and played the simulations, in which three cases of `starvation_test.cpp` then failed.
At a fortieth of a processor, for one, 30,905 segments were on time where 31,875 are required.

It now applies only where no composite could be in time: the writes of those who wait for the burst would alone take over 650 ms, which is their `wait` and its grace, and the loop is without a processor for most of that.
Stock players ask at other moments, and used to be counted too. Otherwise each composite has its own deadline. All of `starvation_test.cpp` passes unchanged.
In the [trial of a starved relay](slow-machines.md#on-real-processes), one segment was plain before the edge's viewers were moved. That run had the rule deleted, and the final rule is in the later ones.

## Lasting plain with HD

One core with 2,000 viewers of 1080p offered sent plain to the end of a benchmark. By our reading, the first composite's cold fonts had been divided among a few viewers, and that cost was remembered for each of many.
It is now remembered as a total, and is not scaled up. A simulation tests that. The benchmark was not played again for this entry.

## Tunables and `plan`

There are 45 tunables, down from 66, and the aim was 35. One went with its rule. Ten now follow from the promise, the period or another tunable. Ten became constants beside their code, which hides them and removes nothing.
Twelve of those that remain belong to the send window.

`plan` now assumes 2.55 ms for a viewer of 1080p. It predicts 328 a core where [a real network admitted 328 and 355](the-whole-final.md#on-zen-3). The default was fitted to those runs, so they do not test it.

## Beside the last release

28c9a5b (old) and bc052079's code (new) ran in turn on an idle VM of 32 Zen 3 vCPUs, with [the same command as before](known-capacity.md#the-goals-on-the-final-code). There was no time for the new code's third seed, nor for `stock-spill`.
The servers and the viewers had 14 and 18 cores in `rush`. `hd-final` (13 and 10 cores, in five parts) and `hd-dense` (5 and 4) ran at the same time. Times are in ms.

| Scenario | Code | Seed | Refused | Plain | Late | Peak | Headline | From upload | Generator's lag |
|---|---|---|---|---|---|---|---|---|---|
| rush | old | 9501 | 18,806 | 921,218 | 0 | 70,000 | | | 9 |
| | | 9502 | 8,608 | 1,431,792 | 0 | 70,000 | | | 12 |
| | | 9503 | 11,818 | 1,236,125 | 0 | 69,998 | | | 10 |
| | new | 9501 | 0 | 0 | 0 | 70,000 | 247 | 259 | 2 |
| | | 9502 | 0 | 0 | 0 | 70,000 | 266 | 272 | 2 |
| hd-final | old | 9501 | 0 | 0 | 0 | 3,000 | 323 | 465 | 5 |
| | | 9502 | 0 | 0 | 0 | 3,000 | 340 | 481 | 5 |
| | | 9503 | 0 | 0 | 0 | 3,000 | 297 | 402 | 4 |
| | new | 9501 | 0 | 0 | 0 | 3,000 | **188** | 320 | 21 |
| | | 9502 | 0 | 0 | 0 | 3,000 | **188** | 329 | 23 |
| hd-dense | old | 9501 | 10,134 | 19,298 | 0 | 1,654 | | | 9 |
| | | 9502 | 7,541 | 16,658 | 21 | 1,652 | | | 13 |
| | | 9503 | 9,616 | 25,467 | 1 | 1,796 | | | 9 |
| | new | 9501 | **7,073** | 0 | 0 | 2,288 | 1,257 | 1,459 | 8 |
| | | 9502 | **7,988** | 0 | 0 | 2,203 | 1,257 | 1,503 | 12 |

The new code gave no wrong answer. `perf` sampled the servers' cores for 8 s of seed 9502, before the fault. These are shares of those cores' time, and the nodes include the origins.

| | `hd-dense` | `hd-final` |
|---|---|---|
| Idle | 56% | 71% |
| The nodes, in the kernel | 12.8% | 7.0% |
| The cipher | 10.3% | 3.5%, and 1.5% in OpenSSL |
| Our own code | 3.2% | 3.7%, and 1.2% compositing |
| libc | 1.8% | 1.8% |
| The rehearsal's decoding of sample answers | 6.5% | 3.8% |

**`hd-dense` misses its goal because of its bytes.** The kernel and the cipher take 82% of the nodes' time, and our own code 11%. The idle time is mostly the room for the lost site, and two cores that have no edge.
At about 1.25 ms a viewer, the 1,500 viewers of an edge after the loss would need 94% of its loop before any handshake.

**`hd-final` misses 150 ms.** Its median wait was 81 to 86 ms. The fullest edge had 419 and 476 viewers after the loss, and writes to them in turn on one core, with about two thirds of the time in the kernel and the ciphers.
The viewers' own loops also lagged by over 20 ms.
