# One load controller

## The problem

Three rounds of adding a rule for each failed run had left 14 signals and 15 states, and none of them saw a queue beyond the edge's own sockets. Six edges
behind one queue collapsed in two minutes on four cores. [send-window](send-window.md) has those figures, and the mechanism that keeps the queue in the edge.
This entry is about what the edge does with what that mechanism learns.

## The design

| | |
|---|---|
| One signal | The delay until the slowest 1% have their segment: measured, or predicted from a viewer's cost, whichever is longer |
| One limit | The viewers that the loop can write to and the network can carry, less room for lost sites |
| Three states | On time, slow, full |
| Players are told | `Touchline-Wait` says how long a slow edge will take. A player then waits and does not hedge, as long as its standby is watching. |

The body scheduler, both pacers, three meters, the gossip about links' limits and the streaming API went. [load-rules](load-rules.md) took out each remaining
rule in turn, and seven more went. 66 tunables are left, against a goal of 40.

## What failed on the way

| Fault | Seen as | Cure |
|---|---|---|
| Joins spilled to the one edge that had not yet noticed the full network | 1,913 viewers there, of about 2,600 | A full network's joins go elsewhere only at the pace of optional moves |
| That rule alone refused joins on a link 40% used | An edge's limit follows the share that it happened to get, so the limits were 878, 84 and 107 | Sites that are slow have measured their limits, and take joins too |
| A limit from one good burst admitted too many | Late video for good, as nobody is ever thrown out | The limit goes by the worst recent burst, and one period fills a third of it at most |
| Refused joins' handshakes took the link from those watching | | `Retry-After` is 8 to 30 s when the network is full |
| Each edge took a shared queue's losses for its viewers' radio links | With 22 KB segments, 13 viewers an edge overflow 50 ms of queue while each edge thinks itself idle. They learnt that 15 to 30% is normal, and never cut. 363 got in where 303 fit. | At most 4% is blamed on viewers |
| Viewers were redirected round a ring of full edges | 350 redirects and 520 connections every 2 s for 295 viewers, still 33 s after relief. An edge that has just been emptied shows room. | One redirect for want of room, and then the viewer is served |
| Patience outlasted a dead machine | | It ends when the standby does |

The last three were found by [the independent check](independent-check.md) and the simulator, after the scenarios had passed.

## Runs

Each run had a VM of 4 vCPUs to itself, with edges and viewers in two network namespaces and a delay line between them. Default settings, seeds 500 to 504, on
the code of "Stop two ways in which a full network stayed collapsed". No run had a violation other than late video. cd23e78 ran once.

| Scenario | cd23e78: late | Late, by seed | | Goal |
|---|---|---|---|---|
| `full-network` | 364,000 | 0, 365, 0, 0 | 63 to 66% of what fits was admitted | None late: **missed at times** |
| With the nodes' traffic | | 0, 0, 1, 0, 2 | Totals at most 3.1 s old | |
| `surge` | | 945, 182, 374, 122, 0 | All in the first 14 s | None late: **missed** |
| With the nodes' traffic | 32,857 | 860, 555, 72, 9, 2,729 | | |
| `squeeze` | 215,859 | 46,180 to 51,874 | 92% goodput, at most 16,226 connections, the last late segment at 116 to 124 s | Met |
| With the nodes' traffic | | 50,856 to 60,005 | 85 to 86% goodput, totals at most 2.4 s old, the last late segment at 118 to 126 s | |
| With a short queue | | 50,112 to 55,918 | 90 to 91% goodput, the last late segment at 130 to 132 s | |
| `short-queue` | 78,690 | 0 in all | About 4,600 admitted | Met, by refusing joins |
| With the simplest player | | 0, 0, 1, 0, 1 | About 4,100 admitted | Nearly |
| `downloads` | 0 | 0, 4,065, 0, 0, 3,687 | About 1,600 of 2,000 admitted | None late or refused: **missed, and worse than cd23e78** |
| `gigabit` | 0 | 0 in all | Headline 222 to 265 ms, against 293 | 77 ms: **missed** |
| `thin-links`, 6 × 1 | | 0, 7, 14, 0, 0 | | |
| `starved`, 3 × 1, 120 s, seeds 30 to 32 | 0, 56,210, 55 | 0, 0, 10 | 23 to 27% plain, against 33 to 65% | Nearly |

The result of seed 500 of `full-network` was not collected. The squeeze ends at 95 s.

**Five seeds understate the tail.** More seeds on the same code gave `downloads` 0 late in 14 runs, `full-network` with the nodes' traffic 0 to 4 in seven runs and 1,266 in one, and
`surge` 0 to 368 in six. On the code of an hour before, one `full-network` run in 40 had 9,053 late, and one `surge` in about 45, with two settings changed, had 46,269 and had not recovered by
its end. That run left no trace. The redirect ring is the suspect.

| Tried at the end | Result |
|---|---|
| `tolerated_loss` 0.03 in place of 0.01 | No clear difference in 20 runs of each. The simulated short queue then loses 2 to 5% of its segments. |
| `pressed_queue_ms` 36 and 50 in place of 26 | Fewer late in `surge` (at most 48, at 50), and more admitted in `downloads`, but 14,036 late in one of those runs. The simulated link's tests fail. |

## After the last change

A test then showed that one short wait gave a link's speed five times too low, and refused joins on a link a quarter full. A speed now takes 300 ms of waiting.
On that code (d9d7861), on VMs of 8 vCPUs, seeds 800 and up:

| Scenario | Late, by seed | With the nodes' traffic |
|---|---|---|
| `full-network` | 1, 2, 0, 0 | 2, 0, 0 |
| `surge` | 0, 0, 694 | |
| `squeeze` | 51,426, 54,556, 50,180 | 61,365, 51,436, 53,654 |
| `short-queue`; `downloads` | 0 in all three of each | |

The older scenarios ran just before that change, on the same VMs, with seeds 700 and 701, at the sizes in [fault-runs](fault-runs.md#on-aea3a25) or at 30 to 50% density.
`cascade`, `overload`, `silent`, `two-at-once`, `mid-seal`, `parts` and `final` had no violation. `clocks` could not run there, for want of libfaketime. Three others had late video in one run of two:

| Scenario | Late | CPU that the VM lost to its host, over its life |
|---|---|---|
| `starved`, 5 × 1 | 0; **206,216** | 1%; 28% |
| `faults` | 0; **2,024** | 7%; 30% |
| `load/stall-on-slow-hosts` | **38,817**; 0 | 56%; 8% |

Those three runs were on the three most starved VMs, whose viewers were starved too. That is a likely cause and not a shown one: they were not repeated, and cd23e78 did not run beside them.

[The independent check](independent-check.md) ran on d9d7861, on 20 VMs, over HTTPS:

| Cluster | Result |
|---|---|
| Power loss of an edge, of two edges and an origin, and of every host | No violation in four records of 39,000 segments in all. Publishers waited 4.0 to 6.1 s after the last, with origins of one core. |
| A link that carries half of a crowd | **Failed:** 304 of 3,851 segments late. 194 were admitted, of 303 that fit. |
| That link cut to a quarter | **Failed:** 112 segments on time, of 379 that could be. Some viewers were still behind 37 s after relief. |
| A real-time hog takes 90% of each edge's one core, which also carries the VM's tunnel | **Failed:** 2,023 of 2,134 late, and 49 acknowledgements were confirmed late. |

It found no wrong bytes, events, preferences, numbers or totals.

## What is still wrong

- **Edges share a link unevenly.** One whose window was cut last keeps less, and its burst can pass 2 s while the link is 60% used. Each edge sees only its own responses.
- **Long downloads win.** They fill the queue past the window's target, so the edges give way until joins stop, and sometimes further.
- **A crowd within 5 s** is admitted before any burst has had to wait.
- **The independent check's full network still fails,** with 22 KB segments and the simplest player. In four runs, 0 to 228 of about 4,200 segments were late under the crowd.
  In the squeeze 66 to 130 were on time, of about 380 that could be. It no longer stays collapsed.

## With the newer window

[stalls-and-thin-links](stalls-and-thin-links.md) took up that list. These ran on 674f916, on VMs of 4 vCPUs, with seeds 1100 to 1102. Every run is here, and none had a violation other than late video.

| Scenario | Late, by seed | | Goal |
|---|---|---|---|
| `full-network` | 0, 0, 0 | 61 to 63% of what fits was admitted | Met |
| With the nodes' traffic | 0, 0, 0 | Totals at most 2.4 s old | Met |
| `surge` | 374, 980, 35 | All in the first 15 s, with next to nothing dropped | **Missed** |
| With the nodes' traffic | 1,509, 24, 0 | | **Missed** |
| `surge` on 8 vCPUs, seeds 1200 to 1202, on 1905a89 | 0, 0, 0 | So the handshakes of edges and viewers together probably fill 4 vCPUs. | Met |
| `squeeze` | 48,086, 50,988, 56,402 | 91 to 92% goodput, at most 17,736 connections, the last late segment at 120 to 126 s | Met |
| With the nodes' traffic | 53,936, 60,516, 61,068 | 83 to 86% goodput, totals at most 2.9 s old, the last late segment at 124, **144** and 128 s | **Missed once** |
| With a short queue | 54,864, 59,620, 60,696 | 91 to 92% goodput, the last late segment at 132 to 150 s, where it had been 130 to 132 | |
| `short-queue`; with the simplest player | 0 in all six | 4,120 to 4,333 admitted; 3,482 to 3,962 | Met, by refusing joins |
| `downloads` | 0, 0, 0 | 1,848, 1,698 and 1,648 of 2,000 admitted | None refused: **missed** |
| `gigabit` | 0, 0, 0 | Headline 234, 57 and 57 ms | 77 ms: **missed once** |
| `thin-links`, 6 × 1 | 0, 0, 0 | | |

On VMs of 8 vCPUs:

| Scenario | Late | |
|---|---|---|
| `silent`, at 30% density | 0 | With one site silent or two, the longest displaced wait was 587 ms. |
| `starved`, 5 × 1 | **455**; 0 | The late ones came as the last and hardest spell began. |
| `load/stall-on-slow-hosts` | **406; 5,281** | The second VM lost a quarter of its CPU to its host. A quiet host of 32 cores had none late in three runs, on a trial build that differed by 30 ms in one deadline. |
| `faults`, `cascade`, `overload`, `two-at-once`, `mid-seal`, `parts` and `final`, on 1905a89, seeds 1216 to 1222 | 0 | No violation. An earlier run of `faults` was given up unfinished. |

The first release's player, in one `squeeze` on a working build, had 91,842 late and 57% goodput: its 204s kept it late even at 120% of the need.
