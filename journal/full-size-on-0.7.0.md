# The whole final on 0.7.0: where the time went

**The question,** set before the runs: how does the main job run with 1.2 million viewers on 40 sites of 25, and where does its time go?
Only that size shows what grows with the number of edges.

**The answer:** commit 0a10ac17 collapsed as the audience reached 1.2 million, before the first planned fault, and never came back. The lean server
carried the same audience on the same hosts. [The next entry](why-it-collapsed.md) has the causes.

## How it was run

There were three runs, each played once, on 10 January 2027:

    lay_out.py live --sites 40 --hosts … --origins … --coordinator … --capacity 1500
    play.py live whole_final.toml                                        # full
    play.py live whole_final.toml --duration 120 --control 300           # control: the lean server
    play.py live whole_final.toml --duration 162 --density 0.5 --seed 7  # half

The edges ran on 240 shared Zen 5 VMs of 6 vCPUs, four or five to a VM and with one thread each. Each of those VMs also played 5,000 viewers, who watched from six other VMs.
The three origins had 4 vCPUs each, and the coordinator 8. All packets went through a tunnel that ran on the VMs' own cores, with an MTU of 60,000.
**The hypervisors stole 10 to 14% of the VMs' time, and over 20% from about one VM in five.** During the control they stole 7%.

A watcher sampled every edge's metrics each 2 s, and, in chosen windows, every thread's `schedstat` each 20 ms. Nine minutes of one edge compress to 40 KB.
Starting and playing all three took 23 minutes and 577 core-hours. With over 256 hosts, that network delays first packets, so we kept below it.

## The table

Four figures with slashes give the time by which **half, 90%, 99% and all** of the edges had finished. A † marks what was computed and not measured.

| 1,000 edges in 40 sites | Full, at 1.13 million (330 to 340 s) | Full, collapsed (400 to 432 s) | Half: 600,000 | Half, while two sites fall silent | Control: 1.2 million |
|---|---|---|---|---|---|
| **A burst, from reaching the site to reaching 99% of an edge's viewers, ms** | **120 / 205 / 1,395 / 5,530** | 2,326 / 2,694 / 4,018 / 7,618 | 65 / 125 / 892 / 2,324 | 120 / 230 / 1,230 / 2,303 | |
| **The hardware's limit, ms** † | **35** | | 25 | | |
| The median edge, in multiples of the limit † | 3.4 | | 2.6 | | |
| From the seal to the site, ms | 28 / 38 / 212 / 212 | 154 / 712 / 1,704 / 1,704 | 24 / 29 / 518 / 518 | 27 / 34 / 182 / 182 | |
| A segment's wait, typical and slowest 1%, ms | 70, 500 to 560 | 1,200 to 1,500, never | 39, 291 (whole run) | | 118, 420 |
| A join, typical and slowest 1%, ms | | | 140, 789 | | |
| The totals' age, typical and worst, s | | They stopped | 2.9, 17.7 | | |
| **% of an edge's time, until 90% had finished** | | | | | |
| The loop running | 19 | 38 | 13 | 12 | |
| Compositing | 10 | 4 | 11 | 4 | |
| Those two together: in user code, and in the kernel's sends and reads | 23, 7 | 33, 10 | 19, 5 | 12, 5 | |
| The disk's thread running | 1 | 1 | 1 | 1 | |
| The loop waiting for a core | 21 | 50 | 12 | 9 | |
| The loop asleep: done, or waiting for the feed, composites or its window † | 60 | 12 | 75 | 79 | |
| **The mean host** | | | | | |
| Cores used by edges, tunnel and viewers | 1.0, 1.5, 0.4 | 1.8, 1.9, 1.3 | 0.7, 1.2, 0.3 | 0.7, 1.1, 0.3 | **0.4, 0.6, 0.2** |
| % idle | 40 | 6 | 52 | 52 | 73 |
| TCP segments a second, sent and repeated | 85,600, 179 | 113,900, 5,704 | 49,300, 63 | 50,100, 77 | **35,600, 10** |
| **One edge, a second** | | | | | |
| Segments to viewers | 562 | 141 | 299 | 292 | |
| Messages to other nodes | **1,239** | **6,008** | 659 | 688 | |
| **Why the last were last** | Starved hosts | All was full | Starved hosts | Starved hosts | |
| % of time stolen from the first half of the edges, the last tenth and the last 1% | 7, 18, **45** | 11, 13, 14 | 7, 21, **57** | 9, 30, **44** | |

The limit is what one core needs for an edge's burst: 1,130 sends of 4.0 µs and 130 composites of 234 µs. `bench/time_table/limit.py` timed both alone, on another Zen 5.
The control stands for the limit of this network. We did not split the loop's sleep by cause.
One host's profile had no peak: 34% in the kernel, 28% in our code, 14% in libcrypto and 12% in libc, with none of our functions above 1.2%.

## What viewers got

| | Full | Half | Control |
|---|---|---|---|
| Headline | None | 453 ms | 456 ms |
| Good share | No report | 99.66% | 99.94% |
| Late segments | 350,000 before the collapse, and about 16 million in all | 106,771 of 34.6 million | 31,209 of 52 million. Almost all of these never came. |
| Plain segments | 9.5 million | 3,195 | |
| Impressions | **Never audited** | 34,596,103, exact, and no wrong answer | |

In the full run the totals stuck at 129 million and grew older than 30 s. Its viewers could not leave, so it made no report, and we ended it two minutes after the play.
It printed no violation of any other kind.

## What we take from it

1. **Edges spent most of their time waiting, while their hosts were busy with packets.** At the peak we sent 2.9 times as many TCP segments as the control, and used 3.2 times its processor.
   So coordination between nodes has to change first, and the loop's speed can wait.
2. **Starved hosts make the tail.** The slowest 1% of edges need seven times as long as the 90th percentile, although they have fewer viewers. Their work should move, from a budget.
3. **The start is hard too.** The first viewers came within about 5 s. In both runs about 2,000 of their joins were slow or refused, and about 100 segments were late.

## What these runs cannot show

- Viewers ran on the edges' hosts, so their redials cost the edges processor time, as real viewers' would not. That is not the whole cause: [24 edges collapse](why-it-collapsed.md#on-one-machine) on twelve mostly idle cores too.
- The control has no stock players and no faults, so it answers fewer requests.
- **The report blames the edge when a viewer's own host stalls.** One host of the half run lost 70% of its time, printed 616 of the 2,090 findings, and had viewers over a minute behind. Some of the 106,771 late segments are therefore the generator's.
- The video was 4 KB stand-ins. HD has only ever been played on a few hosts.
