# Admission by arithmetic

The controller of 28c9a5b inferred an edge's capacity from how its viewers behaved. [Five seeded cases](what-should-fit.md) showed it sending plain, refusing joins or
running late where the work fits. It is replaced by three parts, and [the manual](../docs/overload.md) gives their arithmetic.

| Part | What it knows |
|---|---|
| `processor_budget` | The loop times each class of its work. Viewers pay for reads, writes and compositing. Callers pay for handshakes and spare-time work. Both share the peers' messages in proportion. |
| `link_budget` | A stated rate, reservations against it, and one correction |
| `failover_reserve` | The share of an edge that joins may fill, from the routes that players are really given |

## The room for a lost site

| Option | Share, for 6 sites of 3 | For 40 sites of 25 | Result |
|---|---|---|---|
| Assume that viewers spread evenly, as 28c9a5b did | 67% | 95% | One lost site of 40 overfills its fallbacks |
| Keep room for all whom the shard map sends | 52% | 55% | Safe. But it admitted a fifth fewer on small networks, and failed about 30 simulated cases that ask for the old numbers. |
| **Keep that room only for stock players, and send the others on** | 52 to 67% | 55 to 95% | Chosen |

A viewer who can be moved was already relocated, but only to an edge under its join limit. A full network has none, so those viewers stayed and were late.
Edges now also report what is left of their reserve, and an edge that is beyond its own sends displaced viewers there.

Edges are not equally exposed. Giving all the share of the most exposed one would be simplest, and would waste the others. So all start from the mean exposure, and an
exposed edge gives up the difference. The class asserts that no loss then overfills any edge, and a test follows every pair of lost sites by brute force.

Displaced stock players also bring a handshake each, and the processor's limit leaves time for those. Charging a handshake to every displaced viewer would halve the limit
for small segments over HTTPS, although Touchline's own players already hold a connection to their fallback.

## Plain only where it saves time

A plain segment takes as long to write as any other. So the edge compares what it times for writing with all else that a viewer costs, compositing included, and sends
plain for want of processor only if the rest is larger. Three places had assumed that plain always helps. The last showed as one plain segment in 30,000:
a newcomer's first segment counted as old, and old segments went plain at once on any edge whose burst took over 350 ms.

A join used to be refused after waiting 500 ms, which an HD burst alone exceeds. It now waits for the burst as well.

## What was not deleted

The estimates of a link were to go once its rate is stated. They stay as the correction, and so does the gossip among edges that may share a bottleneck, because a link with no stated rate
must do no worse than before. A correction that waits for late viewers cannot match them there. While a stated rate holds, none of them feeds admission.

Two gates were rewritten in terms of timed costs, and both were put back.

- **Holding joins while recent joiners' timed cost exceeds a limit.** The simulated crowds needed 150 ms. A real rush over HTTPS then had 477 refusals, where the old gate had none.
  A refusal is dearer than it looks, since the caller has paid for its handshake and will dial again.
- **Sizing the accept queue by a handshake's cost.** It would have been a tenth as long over HTTPS, which is the wrong way for a lost site's viewers. It was not played.

## The simulated rush did not fit

With handshakes timed apart, two of three seeds still had failed joins. No gate refused them. That rig gave each edge one shard, so most standbys went to one edge, whose
handshakes alone needed more than its whole loop. The case passes with the shards that origins really draw. A reviewer found that easier, so the first layout stays too, as an expected failure.

## Faults in the first version

- **After a loss, every join was refused.** A survivor was over its join limit, since it held the displaced viewers. In `hd-dense` that turned away each viewer who came to replace one who had left.
  Those viewers now count against the reserve only, and three sites keep no further room once one is dead.
- **Two lost sites of twelve left 77 segments late in 10 s.** The reserves together were exactly the need, so the last displaced viewers found no edge with a place. They may now use half of the slack too.
- **A stated link admitted 21 viewers for 10 s, where 29 fit.** The bytes of a period with few viewers were remembered as each viewer's cost. A smaller audience's cost is now spread over the present one.
- **A rate stated four times too high admitted 1,022 where 900 fit.** It was doubted only once a burst filled the period. It is now doubted once a burst outlasts the edge's share.
- **That made all 40 edges of `stock-spill` doubt a true rate,** so they admitted 3,900 where 4,800 were planned. They delivered 12% less than their pace, and only 10% was excused. Now 35% is.
- **The last edge to notice an unstated bottleneck took the crowd.** An unrelated change moved a seeded case onto this old fault. An edge whose window has not been cut now grows slowly while others say that they are full.
  Of 24 crowds, two had over 700 late segments without that. At first it applied to every edge with no measured rate: a floor of 80 viewers a period then left 4 late in one crowd, and 50 refused a crowd that fitted.
  Holding joins by recent arrivals instead left up to 204 late. Applied only to uncut edges, floors of 50, 80 and 100 all pass the seeded cases. It was chosen on those seeds.
  Its cost is that one full site slows a rush at other sites whose links are unstated.

Taking handshakes' bytes off a stated link's pace was tried for sudden crowds, and removed. Late segments went from 10, 95 and 33 to 110, 0 and 11, which is no gain.

## Results

Each row is one run, on a host that was building programs on its other cores. They were not played in turn. [The next section](#the-goals-played-in-turn) has the runs that were.

| Scenario | Build | Refused | Plain | Late | Headline |
|---|---|---|---|---|---|
| The rush, on two sites of two edges | 28c9a5b | 0 | 109,111 | 0 | None, as over 1% was plain |
| The same | With the timed gate that was put back | 477 | 0 | 0 | 194 ms |
| The same | Final | 0 | 0 | 0 | 218 ms |
| 1,000 viewers of 1080p a core, and a site killed | The first version | 865 | 0 | 0 | 1,459 ms |
| The same | Final | 423, all before the kill | 0 | 0 | 1,138 ms |
| `stock-spill`, unstated | Nearly final | 14,798, with 5,469 admitted | 0 | 209 of 336,706 | 4,067 ms |
| `stock-spill`, stated | Excusing 10% | 23,690, with 3,914 admitted | 0 | 0 | 808 ms |
| The same, on cores shared with compilers | Final | 20,612, with 4,458 admitted | 1,407 | 69,250 | None |
| `full-network`, on two cores | Nearly final | 31,286, with 3,269 admitted | 593 | 9,316 | None |

The last two runs settle nothing about lateness, since their load generators stalled for up to 2.5 s and 0.4 s. In the first of them nothing was late until the kill, 13 segments were late just after it,
and the rest came from 15 s later, at all 40 edges, as the host filled. Both must be played again.

In the HD runs a viewer cost about 0.92 ms at worst, so edges stopped at 940 to 1,020. After the kill they carried 1,500 each with a wait of at most 1 s, so the loop's fill of 70% is cautious for HD. With only two workers to read the video, the same scenario was late and refused a fifth of its audience:
slow readers look like a full link. `touchline plan` gave 90 viewers for `scenarios/load/own-lines.toml`, and its edges admitted 86.

## The goals, played in turn

28c9a5b (old) and f2a33c03 (new) ran in turn, by [this method](fourth-release-figures.md#hd-video-and-rushes). **No goal held on all three seeds.** These are all the runs.
A dash means that the report gave no figure. Lag is the 99th percentile of the load generator's loop lag. Times are in ms.

| Scenario | Seed | Build | Refused | Plain | Late | Answers | Peak viewers | Headline | From the upload | Good share | Lag | Goal |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `rush` | 9101 | Old | 62,372 | 554,816 | 0 | 1,033,709 | 62,295 | - | - | - | 54 | Missed |
| | | New | 17,606 | 233 | 37 | 1,479,008 | 69,993 | 261 | 283 | 93.5% | 13 | Missed |
| | 9102 | Old | 65,577 | 425,147 | 279 | 1,036,660 | 62,910 | - | - | - | 72 | Missed |
| | | New | 517 | 8,854 | 0 | 1,601,018 | 70,000 | - | 405 | 99.4% | 3 | Missed |
| | 9103 | Old | 3,316 | 1,425,581 | 0 | 1,594,449 | 70,000 | - | - | - | 13 | Missed |
| | | New | 77,663 | 8,702 | 231 | 994,867 | 58,180 | - | 765 | 63.3% | 41 | Missed |
| `hd-dense` | 9101 | Old | 16,068 | 16,547 | 0 | 36,320 | 1,119 | - | - | - | 7 | Missed |
| | | New | 5,192 | 8 | 1 | 78,459 | 3,000 | 1,834 | 1,871 | 86.0% | 2 | Missed |
| | 9102 | Old | 14,567 | 21,204 | 0 | 43,904 | 1,387 | - | - | - | 5 | Missed |
| | | New | 9,777 | 110 | 108 | 61,809 | 2,723 | 2,006 | 1,967 | 68.3% | 3 | Missed |
| | 9103 | Old | 17,026 | 17,750 | 0 | 30,351 | 942 | - | - | - | 12 | Missed |
| | | New | 9,027 | 81 | 3,543 | 61,210 | 2,425 | 16,056 | 12,274 | 63.6% | 3 | Missed |
| `hd-final`, in 5 parts | 9101 | Old | 0 | 0 | 0 | 92,142 | 3,000 | 269 | 416 | - | 4 | Missed |
| | | New | 0 | 0 | 0 | 92,111 | 3,000 | 129 | 262 | 100% | 11 | Met |
| | 9102 | Old | 38 | 0 | 0 | 92,050 | 3,000 | 299 | 427 | - | 5 | Missed |
| | | New | 0 | 0 | 0 | 92,113 | 3,000 | 151 | 298 | 100% | 11 | Missed by 1 ms |
| | 9103 | Old | 1,329 | 122 | 0 | 88,465 | 3,000 | 366 | 563 | - | 9 | Missed |
| | | New | 0 | 0 | 0 | 92,116 | 3,000 | 123 | 251 | 100% | 9 | Met |
| `stock-spill`, stated | 9101 | New | 21,872 | 170,160 | 173,051 | 241,322 | 4,180 | - | - | 14.8% | 58 | Missed |
| | 9102 | New | 19,845 | 240 | 46 | 293,270 | 4,481 | 3,538 | 1,321 | 63.3% | 9 | Missed |
| | 9103 | New | 20,179 | 0 | 0 | 291,399 | 4,450 | 753 | 617 | 62.9% | 1 | Met |

The goals are none refused, plain or late for `rush` and `hd-dense`, with a headline under 300 ms for `rush`; 150 ms, and 400 ms from the upload, for `hd-final`;
and none late with at least 4,400 admitted for `stock-spill`. Its goal with unstated links, under 1% late, was not played here.

Delay was the only promise broken. Its violations equal the late segments, except in the new `hd-dense`, which had 226 on seed 9102 and 4,305 on seed 9103.

The VM was idle, but its host was not. Its vCPUs waited for the host's for 721, 323 and 1,246 s in the old build's runs of about 270 s, and for 748, 269 and 391 s in the new build's runs of about 425 s.
The worst new runs of `rush` and `stock-spill` are also those whose generators lagged most, which suggests the host but does not prove it.
**The generator's lag does not explain `hd-dense`:** it was 2 to 3 ms, and the new build was late where the old one, which admitted about half as many or fewer, was not. No logs were kept. The causes were found later, [for `hd-dense`](bugs/refused-crowd-took-the-room-for-a-lost-site.md) and [for `rush`](bugs/joins-made-viewers-look-dear.md).

## Played again, after the fixes

28c9a5b (old) and 5d6fd523 (new) ran on an idle VM of 32 vCPUs without AVX-512, with the cores divided as before. The last two scenarios gave the servers 14.
Only `rush` was played in turn there. `hd-final` and `stock-spill` were not played again. **No goal holds on all three seeds yet.**

| Scenario | Seed | Build | Refused | Plain | Late | Answers | Peak viewers | Headline | Lag |
|---|---|---|---|---|---|---|---|---|---|
| `rush` | 9201 | Old | 29,578 | 1,117,335 | 0 | 1,443,929 | 69,999 | - | 10 |
| | | New | 0 | 6,782 | 0 | 1,603,862 | 70,000 | - | 2 |
| | 9202 | Old | 103 | 986,599 | 0 | 1,596,747 | 70,000 | - | 14 |
| | | New | 185 | 4,479 | 31 | 1,600,880 | 70,000 | - | 6 |
| | 9203 | Old | 57,476 | 417,532 | 11 | 1,145,565 | 63,278 | - | 44 |
| | | New | 0 | 8 | 0 | 1,602,863 | 70,000 | 261 | 3 |
| `hd-dense` | 9201 | New | 6,990 | 0 | 0 | 73,141 | 2,470 | 1,580 | 2 |
| `all-reconnect` | 9202 | New | 23,905 | 26 | **27,999** | 955,586 | 39,947 | 2,216 | 8 |
| `big-site-lost` | 9203 | New | 53,328 | 0 | 0 | 801,862 | 29,408 | 121 | 2 |

The vCPUs waited 204 s for their host during the new build's two runs on seed 9202, and 165 s during the old build's on 9203. They waited at most 34 s in the others, and only those three runs were late.
`big-site-lost` had its displaced viewers wait at most 339 ms, but it admitted only three quarters of its 40,000.
On a Zen 5 host, `all-reconnect` with three edges of 4,000 viewers had none late.

`hd-dense` was played in turn on 12 cores of that Zen 5 host, five of them for the servers, while its other cores were busy.

| Seed | Build | Refused | Plain | Late | Answers | Peak viewers |
|---|---|---|---|---|---|---|
| 9201 | Old | 5,755 | 24,244 | 0 | 77,535 | 2,582 |
|  | New | 1,645 | 1 | 0 | 88,569 | 2,997 |
| 9202 | Old | 8,243 | 16,557 | 0 | 69,827 | 2,261 |
|  | New | 241 | 0 | 0 | 92,424 | 3,000 |
| 9203 | Old | 2,271 | 31,162 | 0 | 80,483 | 2,873 |
|  | New | 0 | 1 | 0 | 93,083 | 3,000 |

[The plain segments](bugs/plain-with-time-to-spare.md) and [the refusals](room-for-arrivals.md) were explained later.

## Still open

- With a stated link that is 92% full after a loss, a viewer whose own line is slow can be late, since its turn may come 1.8 s into the burst. `own-lines.toml` had 107 late segments of 683, by at most 0.7 s. The queue should start slow lines first.
- Other people's downloads make the send window give way, whether or not the rate is stated. Bursts then really are slow, so joins stop.
- Three tunables went, where half were meant to. Turning others into constants would have hidden them and removed nothing.

## The goals on the final code

28c9a5b (old) and 7b7c7f18 (new) ran in turn on an idle VM of 32 Zen 3 vCPUs. Each scenario had its own network namespace, and one worker on each of its viewers' cores:

    touchline rehearse SCENARIO --threads 1 --seed SEED --server-cpus LIST --worker-cpus LIST --workers COUNT

The servers and the viewers had 14 and 18 cores in `rush`, 16 and 16 in `hd-final`, 5 and 7 in `hd-dense`, and 7 and 3 in `stock-spill`. `hd-final` had `--parts 5`.
The new code's `hd-dense` ran beside its two `stock-spill`s, and the old code's ran alone. These are all the runs. Times are in ms, and the lag is the load generator's slowest 1%.

| Scenario | Code | Seed | Refused | Plain | Late | Answers | Peak | Headline | From upload | Good share | Violations | Lag |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| rush | old | 9401 | 8,837 | 1,390,420 | 0 | 1,555,708 | 69,999 | | | | 0 | 13 |
| rush | old | 9402 | 51 | 1,435,359 | 0 | 1,597,115 | 70,000 | | | | 0 | 16 |
| rush | old | 9403 | 7,732 | 1,245,177 | 0 | 1,589,575 | 70,000 | | | | 0 | 13 |
| rush | new | 9401 | 0 | 0 | 0 | 1,604,116 | 70,000 | 284 | 274 | 100% | 0 | 3 |
| rush | new | 9402 | 0 | 0 | 0 | 1,603,763 | 70,000 | 273 | 271 | 100% | 0 | 2 |
| rush | new | 9403 | 0 | 0 | 0 | 1,603,761 | 70,000 | 253 | 261 | 100% | 0 | 3 |
| hd-final | old | 9401 | 0 | 0 | 0 | 92,119 | 3,000 | 244 | 380 | | 0 | 3 |
| hd-final | old | 9402 | 0 | 0 | 0 | 92,104 | 3,000 | 250 | 382 | | 0 | 3 |
| hd-final | old | 9403 | 0 | 0 | 0 | 92,140 | 3,000 | 286 | 391 | | 0 | 3 |
| hd-final | new | 9401 | 0 | 0 | 0 | 92,123 | 3,000 | 157 | 319 | 100% | 0 | 10 |
| hd-final | new | 9402 | 0 | 0 | 0 | 92,086 | 3,000 | 188 | 305 | 100% | 0 | 11 |
| hd-final | new | 9403 | 0 | 0 | 0 | 92,116 | 3,000 | 133 | 271 | 100% | 0 | 8 |
| hd-dense | old | 9401 | 9,222 | 30,720 | 3 | 64,932 | 2,081 | | | | 42 | 4 |
| hd-dense | old | 9402 | 10,274 | 30,040 | 0 | 62,796 | 2,032 | | | | 0 | 4 |
| hd-dense | old | 9403 | 9,954 | 28,267 | 0 | 63,695 | 2,044 | | | | 0 | 4 |
| hd-dense | new | 9401 | 7,821 | 0 | 0 | 70,029 | 2,322 | 1,402 | 1,533 | 76.3% | 0 | 3 |
| hd-dense | new | 9402 | 9,371 | 0 | 0 | 64,570 | 2,244 | 1,518 | 1,580 | 70.6% | 0 | 3 |
| hd-dense | new | 9403 | 8,005 | 0 | 0 | 70,041 | 2,299 | 1,388 | 1,518 | 76.3% | 0 | 3 |
| stock-spill, stated | new | 9401 | 19,841 | 0 | 0 | 294,775 | 4,488 | 849 | 780 | 63.7% | 0 | 1 |
| stock-spill, stated | new | 9402 | 19,206 | 0 | 0 | 299,800 | 4,587 | 723 | 673 | 64.7% | 0 | 1 |
| stock-spill, stated | new | 9403 | 19,167 | 0 | 0 | 299,816 | 4,589 | 1,388 | 989 | 64.7% | 0 | 1 |
| stock-spill, unstated | new | 9401 | 15,930 | 0 | 0 | 328,704 | 5,121 | 775 | 650 | 70.9% | 0 | 1 |
| stock-spill, unstated | new | 9402 | 15,331 | 0 | 0 | 333,467 | 5,211 | 636 | 574 | 71.9% | 0 | 1 |
| stock-spill, unstated | new | 9403 | 15,294 | 0 | 0 | 334,397 | 5,236 | 854 | 751 | 72.1% | 0 | 1 |
