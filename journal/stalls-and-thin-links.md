# When the send window makes video late by itself

## The problem

The [first send window](send-window.md) ended the collapse, and was then the commonest cause of late video. Its traces showed it giving way to trouble that was not its own:

| Seen in | The network | The window |
|---|---|---|
| The final, on a VM that stalled | One run of responses lost | Cut to 23 Mbit/s for 1,302 viewers, and several bursts to grow back |
| `downloads` | 0.2% dropped | 5 Mbit/s for 130 viewers, who were late |
| `gigabit`, on a busy host | 0.08% dropped | Fell from 1,500 to 43 Mbit/s |
| The independent check's crowd | A queue that holds two and a half segments | Late video at 64% of the link |

We added stalls, other people's downloads and 22 KB segments to `tests/congestion/simulated_link.h`. All four then reproduced in seconds.

## What each change gives by itself

Simulated, six seeds of ten bursts each, on 674f916 with one change taken out at a time. Differences under a fifth in the stall cases are noise.

| Change | Case | With it | Without |
|---|---|---|---|
| A lone run of losses is a stall, and cuts nothing | Stalls of up to 300 ms, every 1.5 s, where the link alone takes 370 ms a burst | 537 ms a burst | 839. The first window took 1,776, and left a third unsent. |
| A probe that was overdue and repeated is lost, even if it has arrived since | 1 Gbit/s, 4 ms of queue, no round trip | 1% dropped | 27% |
| The kernel spaces each response's packets, once a response takes over 2 ms of the pace | 22 KB segments, 28 Mbit/s, 50 ms of queue | 1.4% dropped; 23% at a quarter of that link | 7.7%; 142% |
| A pause once a period, while delay keeps the edge from being idle | Eight downloads begin in mid-match | 1,693 of 2,000 sent in each of the next ten periods | 636 |
| Caution after a loss fades within a period | Stalls on a short path | 518 ms a burst | 706. But `gigabit` then drops nothing. |
| No growth from a burst's first round trip | 500 KB segments | 51 ms of queue | 66 |
| Loss is averaged over 80 ms of sending, and not half a window | 120% of the need, 5 ms of queue | 5,999 of 6,000 sent; 4.4% dropped | 5,894; 2.7% |
| A paced window is at most halved by one loss; and caution counts no round as under 40 ms | Any | No clear gain | Each failed one or two more of 180 seeded tests |

The second row was a plain bug. With a round trip under the 25 ms between looks at an old probe, TCP's repeat had always arrived by the next look, so no loss was ever counted.

The pause is BBR's `PROBE_RTT`, timed by the wall clock so that all edges behind one queue pause together. It costs a squeeze 2% of its goodput. Without it, an edge that others'
delay has slowed past a period is never idle again, so it never learns that the delay is not its own.

## On real links

| Change | Seen as | After |
|---|---|---|
| Machines that are short of network admit as a pool | One edge measured 16 ms less queue than the rest, took their share, and kept admitting: 3,459 viewers where about 2,700 should be, and 576 late when its site went silent | 2,447 to 2,725 admitted in nine runs |
| A request with no `wait` is never among those behind | A stock player that had just failed over was starved at two edges in turn: the one late segment in two runs of three | None late in six |
| Those behind go nearest to the live edge first, and 204s keep their time on a thin link | Newest request first is a lottery when everyone asks anew every 260 ms. A third of the link caught nobody up: 47 on time of 379 that could be. | 72 to 118. 266 are required. |
| A squeeze is remembered as "nobody more fits", and no worse | The limit was under 10 for 40 s after relief | A test of its own |
| A second with no word of any probe ends them all | An edge took its own pause for a download, and [withdrew a rung](rehearsing-real-video.md#answers-of-another-rung) | A test of its own |
| A window smaller than a response grows by the time that the response took | Caution counted it as one short round, so an edge of 17 viewers stayed late for a whole crowd: 2 runs of 9 | [0 of 9](independent-check.md#the-crowds-failure-mended), and 4 late segments in a tenth |
| One compositing thread at a time, when all together get under half a core | Six edges with five threads each on 40% of a core: 59 late, and 707 in an earlier run | 0 in two runs |

The edge in the first row had many connections that began while the queue was standing, so their least round trip included it. A later burst does not correct that, since only its first few
responses meet an empty queue. We found no cheap way to measure such a connection again, so the pool bounds the harm instead.

A first pair of runs for the last row had 1,418 late without the change and 1,809 with it. Other real-time work shared that core, so the edges had far less than 40%.

## Rivals that lost

| Tried | Result | Why |
|---|---|---|
| Each loss lowers a ceiling in proportion, and each delivery raises it (`experiments/send_window/loss_ceiling.patch`) | Best on stalls at first. A real squeeze with a short queue had 69,350 late and had not recovered by its end, against 55,343. | Edges locked each other out: four of six fell under 3 Mbit/s. A search over 16 of its numbers did not cure that. |
| That ceiling as a speed, and not a window | 5,385 of 6,000 sent at 120% of the need, against 5,926 | A window slows by itself as even 5 ms of queue builds. A speed does not. |
| A ceiling beside the first window's rule, so that a cut for delay grows back at once | No difference once caution faded sooner | |
| A target that rises by 80 ms as a burst nears a period, in place of the pause | 1,948 of 2,000 sent when downloads begin | A squeeze then keeps the queue full, and 2.4% of the nodes' own traffic is lost. |
| A target in proportion to the burst's length | `downloads` refused nobody in one run of four | A queue of 50 ms dropped 10% of large segments. |
| The median of idle delays, and not their mean | Less loss with 22 KB segments | It follows a change too late: `downloads` had 341 late. |
| Counting a backlog's journey from the origin against its render deadline | Nothing | The journey took 30 ms. The run that suggested it had shared its cores. |

## Wrong guesses

- That one law for delay and loss would be simpler and fairer. The cut that softens as a burst lengthens is what keeps edges level, and every variant without it starved some.
- That the deterministic simulator was fair. Servers that all send on the same tick are dropped in a fixed order, so their timers now vary.

## What is still wrong

- **A queue of 5 ms at 120% of the need is at the limit of this rule.** It drops about 4%, where the first window dropped 2.5%, and neighbouring values of its numbers fail up to half of the seeds of that test.
- **Downloads still keep joins out,** 8 to 20% of them. Their queue is inside each connection's least round trip, so the edge cannot see that it could press harder.
- **The first overflow is still how a link is found.** In `gigabit` it costs about 1% of one window TCP's 200 ms, so the headline is 57 or 234 ms by chance.
- **In a squeeze to a quarter, with players that ask every 200 ms, 204s take 30% of the link** and stock players 20%. About a quarter of those who could be on time are.
