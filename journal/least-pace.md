# The send window's least pace

**Problem.** In [a full-length match](full-length-match.md), an edge with 20 viewers on loopback held its own video back for 7 s.

To reproduce it, 20 viewers take segments of 700 KB over loopback, which needs 56 Mbit/s. An HTB class limits the edge's port for a few seconds. Each figure is the longest wait of one run, on a busy host.

| Build | 300 Mbit/s for 6 s | 100 Mbit/s for 6 s | 30 Mbit/s for 2 s |
|---|---|---|---|
| df6ae070 | 2.6 s | 11.7 s | 37 s |
| Its own pacing is allowed for | 4.4 s | 9.1 s | 0.9 s |
| That, and the first form of the least pace | 0.5 s | 2.0 s | 1.9 s |
| As shipped | 0.5 s | 1.7 s | 0.8 s |

The last column depends much on where in a burst the 2 s fall.

## Two causes

1. **The window took its own pacing for loss.** It allowed a first flight the time of 15 KB, but ten packets of loopback are 650 KB. A paced socket also looks stuck, since it has bytes to send and none on their way.
   So after one cut, each large response counted as lost. A stated link of 12 Mbit/s on loopback collapsed with no fault at all, and now has waits of at most 1.2 s.
2. **Delay alone could shrink the window to 2 KB,** and each response could then take 2 s of the pace. Three viewers made 6 s, and gave too few probes to grow it again.

## The choice

If a link carries what its audience needs, edges that each send one burst a period cannot overfill it. If it does not, its queue overflows or grows without end. So the pace is never under one burst a period
until a quarter of responses are lost, or the queue passes 250 ms, at about that pace. Each such proof halves the floor, and one clear period restores it.

With acknowledgements 200 ms late on a clear link, 21 to 29 of 30 simulated bursts were unfinished when the next came. Now none is. These are means over 16 simulated crowds, with all of [the changes made with it](link-budget.md):

| Case | Before | After |
|---|---|---|
| A crowd twice too large in 1.5 s, late segments | 77 | 60 |
| A drop to half the need with a queue of 100 ms, late segments and goodput | 208, 97% | 171, 97% |
| The same with a queue of 20 ms | 690, 84% | **767, 80%** |
| A drop to 120% with a queue of 20 ms, late segments | 141 | 136 |

## What lost

| Variant | Result |
|---|---|
| Never cutting the window itself under the floor | The floor is a pace, so a long queue inflated the window. Two bursts later the queue was still 215 to 273 ms. |
| Restoring the floor after a period with no cut | A squeezed link dropped up to 8% of its packets. |
| Always letting 250 ms of the need be in flight | The window no longer held a link that was 80% full to a short queue. |
| Counting a proof at any pace | The drop to 120% had 247 late. |
| [Starting at twice the need](../experiments/send_window/twice_the_need.patch) | A busy host's bursts leave time for a repeat, but nine simulated cases fail. Edges admit too many, and a squeeze drops 2 to 4%. |

Five of the window's rules were switched off in turn, to see whether they had become needless. Without the restart window, `pressed_queue_ms`, `window_rise_if_empty`, `max_idle_loss` or `window_rise_at_loss`, other simulated cases fail. So no tunable went.

## Beside the last release

f767c5f0 and 28c9a5b each played once, with no rate stated, on five cores of an EPYC VM whose other cores played other rehearsals. The load generator fell up to 0.56 s behind.

| In `scenarios/load` | Late, new | Late, old | Admitted, new | Admitted, old |
|---|---|---|---|---|
| `surge` | 0 | 0 | 2,565 | 2,455 |
| `surge-with-nodes` | 0 | 0 | 2,409 | 2,408 |
| `downloads` | 0 | 0 | 1,683 | 1,667 |
| `squeeze-short-queue` | 50,481 | 50,874 | 5,986 | 6,000 |
| `stall-on-slow-hosts` | **42,891** | 33,320 | 7,200 | 7,200 |
| `gigabit`, `short-queue`, `full-network-with-nodes` | 0 | Not played | 1,200, 4,328, 2,885 | |

`kickoff` and `squeeze-with-nodes` were not played. `stall-on-slow-hosts` has no limit on its link, and why it is worse is not known.
Nor is it known why a crowd of 4,800, at three HTTPS edges with a tenth of a core each, had 30 late segments in one run of two.

## What remains

The floor is on time with little to spare. A delay that does not fall with the pace, and that [stolen time](bugs/stolen-time.md) does not explain, still stretches a burst over nearly its whole period. One repeated packet then makes video late.
