# What each rule of load control gains by itself

## The problem

Each rule had won some earlier run, and none had been taken out since to see whether it was still needed. The simulator could not have said. Its viewers
followed only the simplest player's rules, its leases always came in 40 ms, and each edge had a link of its own that dropped nothing. So
slowness could not bring hedges, handshakes and lease rounds that bring more slowness, which is how the real thing collapsed.

## The simulator

`tests/edge/simulated_crowd.h` runs the real player, join handler, delivery core, session client, replicas and totals on one seeded clock. Every answer
passes one queue that drops what does not fit. So does each handshake, at 1,500 bytes and 300 µs, and optionally every message between nodes.
The player reaches it through `edge_network`, which costs the load generator a few virtual calls for each request. We did not time that.

- **Scale.** The cases have three edges, 900 viewers and segments of 13 kB, so that each edge sends about as much as in `full-network.toml`. One
  takes 0.2 to 0.8 s, and up to 9 s under ASan on a busy machine. Six edges with 6,000 viewers take 8 s.
- **Our first scale was wrong.** With 200 viewers an edge and 5 kB segments, windows sat at their floor of 16 KiB, and the crowd was late. At the
  real scenario's size it was not.
- **What it leaves out.** A response is dropped whole and repeated after TCP's time-out, with no probe for a lost tail. Requests are never lost.
  Replicas and disks cost no processor. There are no stock players, parts or ladders.

It found these in the rules of 8fb5473:

| Case | Result | Cause |
|---|---|---|
| A clear network falls to 120% of the need | 22% late, and 4.6 hedges for each viewer | The first edge to write fills the queue. The others lose everything, take that for being cut off, and keep their windows open. They look on time, so viewers are sent to them. |
| A site goes silent at the limit | 7 to 37 late of 4,300 | The alarm was put off by half of the burst's time on the network, and came after 626 ms. |
| Twice the crowd in 5 s | Up to 711 late | 801 were admitted, where 900 fit, before a burst had shown the limit. |
| Six edges, 38 s after a squeeze | 4% of viewers still behind, with 30% of the link idle | Probably that a window grows for the live viewers' bytes, and not for the backlog. |

## Taking the rules out

A build of 8fb5473's rules had a switch for each. With one off, we ran all of `tests/edge`, on its own seeds and on those plus ten: four to six for
each case. We added eight cases with the real player: a silent site, a surge, the fall to 120%, a crowd of the first release's players, three
degrees of starvation, and one starved edge. That is 294 simulated runs for each rule. They replay exactly, so any difference is the rule's.
`tests/placement` models a machine without these rules, and cannot tell.

Figures are sums over a case's runs, with the rule and then without. "Fails" leaves out the unit tests of the rule itself.

### Rules that are needed

| Rule | Without it | Fails |
|---|---|---|
| Plain, and not 204, when short of processor | With a tenth of the processor, 0 late become 20,956 | 6 cases |
| A lane for those who are behind | Squeeze: 55,898 late become 113,009. Starved: 934,490 on time become 602,400. | 3 cases |
| No 204 for them on a starved loop (`worth_a_204`) | Starved: 934,490 on time become 555,896 | 2 cases |
| Newest first in that lane | Squeeze: 55,898 late become 72,105 | No |
| The short accept queue | After a worse moment, 406,137 on time become 213,216 | 1 case |
| No joins while overlays are being lost | Ten times the crowd: 0 late become 21,094 | 2 cases |
| Joins wait for the loop | A flood of joins: 0 late become 2,394 | 2 cases |
| The grace past `wait` | Slow writes: 1 plain becomes 35,222, and 1,200 joins are refused | 2 cases |
| Patience | Squeeze: 19,770 connections become 28,647. Surge: 1,509 late become 2,736. | The squeeze, in 4 runs of 8 |
| Deferred reading | Ten times the crowd: 106,636 plain become 176,940. Squeeze: 473 moves become 1,482. | The squeeze, in 2 of 8 |
| Extra silence before an alarm | Squeeze: 473 moves become 1,894. But a silent site's 218 late become 0. | The squeeze, in 3 of 8 |

### Rules that gain a little

No case fails without any of the first five.

| Rule | Without it |
|---|---|
| Joins wait for the link | Surge: 1,509 late become 2,098 |
| The longer time-out for a lease | The fall to 120%: 983 plain become 4,420 |
| Relief of an overfull machine | One starved edge: 11,300 plain become 14,164, and none is late either way |
| A steep rise in the cost of a write is believed at once | With a tenth of the processor, 34,574 needless 204s, and none late |
| A fallback that is no better says "stay" | The fall to 120%: 597 viewers behind become 801. Surge: 84 become 37. |
| The grace is shortened by the burst's length | Surge: 1,509 late become 2,764, and the squeeze fails in 1 run of 8. But thin links get half as many 204s. |

### Rules that gained nothing here

| Rule | Without it |
|---|---|
| The cost of a write fades on an idle machine | Identical in every run |
| No plain when the network is the larger part | Identical in every run |
| A grace on a starved machine for a segment that has not come | 6 runs differ, a little |
| Plain when a round of 204s would be long (`retry_round_ms`) | 4 runs differ, a little |
| The early overload deadline, and watching a burst for it | About 30 runs differ, a little |
| Reading is deferred for 1 s, and not 350 ms, on a starved loop | 72 runs differ, a little |
| The lane for displaced viewers | The fall to 120%: 597 behind become 840, as they do with most changes |
| The hysteresis of `plain_only` | Mildly starved: 14,803 plain become 10,003 |
| Slow writes are remembered into the next burst | A flood of joins: 56,601 plain become 17,207 |
| `saturated` | Mildly starved: 14,803 plain become 1,167 |
| `plain_only` | The same, and about a quarter less plain when badly starved. Only the case that asks for nothing to be rendered fails. |

"A little" is under 3% of segments on time, and under 20% or 800 of any other count. Rules can stand in for each other, so we also took out the first nine
together, with the link's wait for joins and the longer lease time-out. No case failed.

A rule that changes nothing here may only lack its case. None has a machine that loses all its viewers, or slow composites on a full link, which is what
the first two are for. The last three came from real starved hosts ([starved-edges](starved-edges.md)), where receipts and the kernel take processor
that the simulator hardly counts.

## What we deleted

We deleted seven of that table's rules, from the grace for a segment that has not come to the memory of slow writes. The first two stay because no
case tests them. `saturated` and `plain_only` stay because real hosts needed them, and the simulator leaves out the costs that they save.

The tunables `retry_round_ms` and `max_busy_to_render` went too. `overload_deadline_ms` had a second use, as the threshold of `plain_only`, and is now
`plain_only_above_ms`. A request is no longer answered with plain before its `wait` ends, unless the render deadline comes first.

Every simulated case passed unchanged. We also starved three simulated edges with 1,800 viewers for 20 s, and then gave them 10 s to recover. These are
the late segments, summed over two seeds, with 7480295's rules and then without the seven:

| Times slower | Today's player | The first release's player |
|---|---|---|
| 30 | 0, 0. Plain falls from 7,199 to 4,871. | 23,489, 13,518 |
| 60 | 0, 0 | 28,383, 27,669 |
| 120 | 18,839, 18,811 | 34,365, 32,142 |
| 200 | 26,397, 26,585 | 37,087, 35,969 |

These runs say nothing of real hosts, where `starved.toml` is the check. Nor do they cover stock players, whose long waits the early deadline used to cut.
