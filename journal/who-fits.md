# One function for who fits, and placement on the control loop

## The problem

A dozen limits said how many viewers an edge could take, in four classes, and `plan` had a copy of the sums. Seats and the CDN each decided apart who gave way, one by real sizes and one by means.
Placement also called into the viewers' table directly, which an edge with a loop for each core cannot allow.

## Placement on the control loop

Each viewer loop reports its costs and the slots that have changed. The control loop keeps a roster of all places, and sends orders back.

| Question | Choice | Why |
|---|---|---|
| How does the rebalancer see slots? | A roster, kept by changes | Asking the loops for their junior viewers would have made every kind of move asynchronous. |
| Does a loop get places in advance? | No. Joins go up and come back a turn's worth at a time. | The round trip adds no limit to the rate, and the capacity stays exact. In a simulation, 2,700 joins on three loops are answered in one round trip. |
| Who decides a redirect? | The viewer loop, from a copy of the hints | A request for a segment must not wait for another loop. Several loops can spend the same hint until the next copy. |
| Is there one ranked list for the machine? | No. Each loop lists its own, against its part of the link. | Sessions are spread by hash, so the loops' lists are alike, and a dear segment changes seats with no round trip. |

Two faults of the split showed only in simulations.

- **Refusals were answered as soon as the orders came,** in the class of other nodes' messages, which viewers pay for in proportion. A refused crowd then made viewers look dear: 487 were admitted where over 550 should be. Answers now wait for spare time, as they did before.
- **A limit that fell was noticed a second late.** The period used to end just before the rebalancer's tick, by the order in which their timers were made. With a report in between, the first wave after two lost sites stayed through a burst.
  Eight seeds of twelve had late video, against two. A limit that falls below the viewers now starts a wave. We first blamed the allowance for unreported joins, and changing it did nothing.

## The function

`who_fits` goes down a list of claims and hands out six budgets. Admission lists those who are here and then newcomers without end, and reads off where the budgets end. Seats list the live viewers one by one, and read off each one's level.

- **Those who cannot use a CDN are served first,** whatever their seniority. Strict seniority would make a junior viewer late to save a senior one's overlay.
- **The displaced may fill 93.5% of a link.** It was 96%, which is more than the 95% that headers leave. Rounding twice had hidden that in the tests' small links.
- **A lone edge has no margin** between the 92% that joins fill and the point at which viewers go to the CDN. In a simulation of one, moved viewers who had joined earlier still sent 6 of 36 others there. With any room for lost machines, none was.
- **Compositing counts** by what one more viewer adds: the period's time, divided among the viewers, times the share of them that brought a combination. It stops joins and moves nobody. This has a unit test, and was not played with 100,000 combinations.

## A budget for joins' asks

A join asked the machine that makes its combination for a place, so a surge cost two messages a join. Those asks now spend from 64 messages a second, and beyond that a join stays where it came, unless that machine is over its share.
In a simulated site of ten that took 16,000 joins in 4 s, messages fell from 29,100 to 15,200 in each of three seeds, with none refused. So it is not a hard bound: an ask that is needed is still made.
The rate is just above what the full size needs, since keeping viewers away from their composites' maker slows every later burst.

## What was not done

- There is no level for a lower rendition. `rendition_cap` still lowers everyone's by feedback, and `adaptive_limit`, the five needs and the three plans for joins remain.
- **No witness of the link was removed.** The shipped scenarios of full links state no rate, and nor do the testers' stories of real video, one of which only download times can pass. Each removal needs those to be played on quiet cores.

## On real processes

Each scenario was played once, with one thread an edge, on a machine that was also compiling. The last three ran at the same time, and no earlier build was played beside them. So they show only that the goals are not met.

| Scenario | Admitted | Late | Goal |
|---|---|---|---|
| `big-site-lost` | 28,466 of 40,000 | 0 | All admitted. Earlier builds admitted 30,300 to 37,200 on quiet cores, and the difference was not traced. |
| `squeeze` | 5,978 of 6,000 | 71,215 | None late of those who have watched longest and fit. The report does not count them apart. |
| `squeeze-cdn` | 6,000 | 4,146 | The same |
| `full-network` | 3,115, where 4,215 fill the link | 1 | None late |

Twenty-three of the model testers' stories of crowds and full links were played again, and all were right. One of them, in which two of six full sites are lost, had been late in two runs of three. Its longest wait was 2,105 ms, in one run.

## `big-site-lost` beside 0.7.0

The low count above was the busy machine's. These are three runs of each in turn, on 32 quiet cores, with `--threads 1`. Neither had a late or plain segment, and neither admits all 40,000.

| | 0a10ac17 | dbbdbf84 |
|---|---|---|
| Viewers admitted | 31,055; 32,559; 32,289 | 33,572; 32,908; 33,382 |
| The servers' processor time, s | 322; 309; 313 | 304; 306; 299 |
| Headline, ms | 125; 125; 126 | 137; 133; 130 |
| The displaced viewers' longest wait, ms | 291; 306; 293 | 348; 348; 333 |

So an edge of one thread costs no more for having been split into a control half and a loop's half. Displaced viewers wait about 45 ms longer.
