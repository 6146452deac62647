# The figures of 0.4.0, and of 0.6.0 in the making

This was [the performance page](../docs/performance.md) until 0.6.0.

The first section is of commit f2a33c03. The second names its own. The older sections after them say what release 0.4.0 cost. With the fixes since, `make bench` finds [3 to 5% fewer viewers a core](cost-of-the-fixes.md), in three pairs of runs.
That has one site. With several, edges [keep processor time spare for a lost one](bugs/no-processor-left-for-a-lost-site.md), and admit about a third fewer than fill them.
[The journal](performance-of-the-parts.md) has older figures for publishing and for edges in trouble,
[deploying.md](../docs/deploying.md#sizing) turns these figures into machines, and [benchmark.md](../docs/benchmark.md) has the methods.

## HD video and rushes

Release 0.5.0 and f2a33c03 were rehearsed in turn on seeds 9101 to 9103, on one VM of 32 AMD EPYC vCPUs without AVX-512. The VM ran nothing else, but its host was busy.
Each edge had one thread (`--threads 1`). The servers had 14, 8, 16 and 20 cores for the four scenarios, and the viewers had the rest, with one worker on each.
The *headline* is the wait of the slowest 1% of segments in the worst 10 s. Each range covers three runs.

| Scenario | Goal | 0.5.0 | f2a33c03 |
|---|---|---|---|
| A rush: 70,000 viewers of small segments join 10 edges in 12 s, over HTTPS | None refused, plain or late | 3,316 to 65,577 refusals, 41 to 89% plain, 0 to 279 late | **Missed:** 517 to 77,663 refusals, under 0.9% plain, 0 to 231 late |
| 3,000 viewers of 1080p at 6 Mbit/s on 3 edges, and one is killed | The same | 942 to 1,387 admitted, 46 to 58% plain, none late | **Missed:** 2,425 to 3,000 admitted, under 0.2% plain, 1 to 3,543 late |
| 3,000 viewers of a 1080p ladder in five parts on 10 edges, and a site is killed | A headline of 150 ms, and 400 ms from the upload | 269 to 366 ms, and 416 to 563 ms | 123 to 151 ms, and 251 to 298 ms. One run missed by 1 ms. |
| 8,000 viewers, mostly stock players, ask for 40 stated links of 20 Mbit/s, and a site is killed | At least 4,400 admitted, and none late | It cannot state a link. | **Met in one run:** 4,180 to 4,481 admitted, with 0, 46 and 173,051 late |

[The journal](known-capacity.md#the-goals-played-in-turn) has every run, and the figures for [HD and dense edges on many hosts](hd-and-dense-edges-over-a-network.md).

## Beside other servers

These are single trials of `touchline_bench` at d99511a4, on seeds 7411 to 7413, over HTTPS on loopback. The VM had 32 AMD EPYC vCPUs without AVX-512, and its host starved the later trials of the third run.
They are not searches for the largest audience, so the ratios are estimates. [The journal](hd-beside-other-servers.md) has every run.

| Measure | Goal | Result |
|---|---|---|
| Processor time for 1080p, with 300 viewers on one core | 15% above the lean server | **Missed:** 16 to 24% above, at 900 to 957 µs a MB. With 200 viewers, h2o takes about 1,160. |
| The same over HTTP/2, against HTTP/1.1 | 15% more | 4% less and 6% more, but 17% more in the starved run |
| 1080p viewers a core with none late or plain | 2,000 | **Missed:** with 1,300 offered, 18 to 133 answers were plain. On this kind of host the lean server is late with 2,000. |
| 1080p viewers a core within 300 ms, in five parts | 2.5 times h2o with whole segments, which is different work | Over 4 times in one run: 880 admitted of 1,000 waited 309 ms, and h2o's 200 waited 361 to 388 ms. The other runs had 5 and 45 plain answers. |
| Four cores against one, in parts | 3.5 times the viewers | **Missed:** about 2.5 times. The edge admitted 2,187 and 2,531 of 3,500, who waited 211 and 236 ms. |
| Memory for each viewer of 1080p, without socket buffers | Under 64 KiB | About 27 KiB for each one offered. HTTP/2 adds 13 KB or more. |
| Whole 4 KB segments, with 4,000 viewers on each of eight cores | No slower than 0.5.0 | **Missed:** 307 to 333 ms, against 225 to 279 ms |
| 4 KB segments in parts | 4 times nginx with whole ones | Met: 5,500 viewers a core waited 271 and 285 ms, and nginx's 1,375 waited 338 ms in one run. |

## What was measured

Unless a section says otherwise:

| | |
|---|---|
| Segments | 4 KB stand-ins, not real video. A composite is 1,000 rounds of hashing, and there are 4,800 combinations to choose from. |
| Network | HTTPS on loopback, with an MTU of 1,500 |
| Machine | One VM with 32 vCPUs that ran nothing else, on a shared host |
| Checks | Every answer was checked. Joins, standbys, acknowledgements and replication were on. |
| *Headline* | The wait of the slowest 1% of segments in the worst 10 s |

The machine moves these figures more than the code does. AMD's Zen 5 is about twice as fast as its Zen 3, and two hosts of one kind can differ
twofold. Measure on your own.

The next three sections are from Zen 3. [The journal](roofline.md) has every run, the earlier releases beside them, and a profile.

## Viewers a core

    make bench

Twelve cores serve and twenty watch. Each figure is the largest audience whose headline stayed under 300 ms, divided by twelve.

| One run of the whole benchmark | HTTPS | Plain HTTP |
|---|---|---|
| **Touchline Edge** | **5,000** | **5,877** |
| The floor: [a lean server](../docs/benchmark.md#the-lean-server) | 5,188 | 6,132 |
| nginx, holding requests, with its best cache lock | 1,519 | 1,835 |
| Varnish | | 726 |
| nginx, sending everyone the same file | | 9,239 |
| **Touchline Edge over nginx** | **3.3 times** | **3.2 times** |

The goals of 4 times over HTTPS and 4.5 over plain HTTP are not met, and the lean server misses them too. A composite took 434 µs, and compositing is about half of a burst.
That is a fixed cost for a site, so fewer cores carry fewer viewers each.

## What one viewer costs

    bench/viewer_cost.py build/release --viewers 9000 --seconds 10
    bench/viewer_cost.py build/release --viewers 1200 --seconds 12
    bench/viewer_cost.py build/release --viewers 300 --segment-bytes 1000000 --two-combinations --seconds 6

Five sites of one edge, each on one core, at cost 1, which leaves compositing out. The goals are ratios to the second release, which ran at the same time on other cores.
The host was busy, and a third run, in which it starved both releases, is only in the journal.

| Two runs | 0.4.0 | Against the second release | Goal |
|---|---|---|---|
| The burst, for each of 9,000 viewers | 31 and 33 µs | 0.55 | 0.54 |
| CPU over the whole period, for each | 55 and 59 µs | 0.5 | 0.5 |
| The same, for each of 1,200 | 101 and 95 µs | 0.79 | 0.49 |
| The memory of an edge of 9,000 | 150 and 153 MiB | 0.48 | 0.33 |
| CPU for a join, on all edges, at 1,200 | 1,580 and 1,661 µs | 0.96 | 0.5 |
| 1 MB segments, for one core | 4.6 and 5.9 Gbit/s. The first was overloaded. | 1.1 to 1.2 | 2.4 |

The cipher uses wide AES instructions only on a processor with AVX-512, which Zen 3 lacks.

## Other calls

    bench/parts/run calls build/release/touchline

One edge of five sites of two, on six cores, over plain HTTP, with no audience. Each client asks again as soon as it is answered. On a real network, add the round trip
to a majority of replicas to each call marked *, and two to a change.

| Two runs | One client: median, ms | 64 clients: calls a second |
|---|---|---|
| Join * | 9 | 3,900 to 4,100 |
| Change preferences * | 13 after a pause, or 150 to 160 | 370 to 410, and 5,500 from 1,000 clients |
| Read preferences * | 10 | 5,900 to 6,100 |
| Post 1 receipt, or 1,000 * | 100 | 760 or about 1,000, repeats |
| A playlist | 0.1, or up to 10 if the edge must first ask the replicas | 58,000 to 96,000 |
| Totals | 0.1 | 49,000 to 51,000 |

Calls marked * wait to share messages and flushes with others, so their rates rise with the number of clients.

| `bench/scale/operator_calls.py`: 1,000 edges on one host, 10,000 sessions, two runs | Seconds |
|---|---|
| `touchline status`, or impressions by sponsor | 0.03 to 0.05 |
| Impressions by stretch | 0.2 to 0.8 |
| Impressions by session | 2.0 to 2.1 |
| `touchline backup` | 1.6 to 1.8 |

| `bench/scale/ladder_in_parts.py`: the slowest 1% at one edge, 720p of three renditions, plain HTTP, one run | 5 viewers | 100 viewers |
|---|---|---|
| Whole segments | 9 ms | 72 ms |
| Five parts: the last; the slowest | 7; 13 ms | 55; 82 ms |

## A sponsor's report

`bench/report_speed.py` puts a million invented sessions on three edges, each with about 160 turns of a package. On a host whose cores were overloaded by other work, `touchline report` took 15 to 23 s before the
bill was final, and 25 to 31 s afterwards. The bill itself took 77 s.

## On many hosts

`bench/many_hosts/final_silent.toml`, with `capacity = 1500`, on nine VMs of 4 vCPUs for each site. Every segment crosses a virtual network, and the busiest site goes silent at the peak.
[benchmark.md](../docs/benchmark.md#on-many-hosts) has the commands, and [the journal](the-final-over-a-network.md) has every run and what stops the goals.

| A quarter of the final: 300,000 viewers on 250 edges, one run each | Touchline Edge | The lean server, paced at 300 Mbit/s an edge |
|---|---|---|
| The five promises | **All kept.** 19 million impressions were exact, and at most 3.3 s old. | |
| The opening 75,000 joins | All in by 6 s | The same |
| Median wait at the peak | 100 to 130 ms | 190 to 200 ms |
| Headline | 369 ms | 461 ms |
| Displaced viewers' longest wait | 829 ms | |
| CPU at the peak, from outside, with the viewers' own | 59% at the median | |
| With half the CPU taken from a quarter of the VMs | 2,963 of 12 million segments late | |

The whole final, with 1.2 million viewers on 1,000 edges, has run once, before `Touchline-Pause` and today's send window. It gave no wrong answer, and 230 million impressions were exact.
**0.12% of its segments were late,** and its headline was 1,853 ms. A quarter then had 2,035 late and a headline of 693 ms.

## Under overload

Each scenario ran on one VM of 4 vCPUs, with default settings and a round trip of 30 ms. [The journal](load-controller.md#with-the-newer-window) has each seed, and other runs.

| Scenario | Late segments, in three runs | |
|---|---|---|
| `full-network.toml`: twice as many come as fit | 0 | About 62% of what fits is admitted |
| `load/surge.toml`: the same within 5 s | 35 to 980 of 65,000; 0 with 8 vCPUs | All in the first 15 s |
| `squeeze.toml`: half the need for 20 s | 48,000 to 56,000 of 400,000 | 91% goodput. Everyone has caught up 25 to 31 s after it ends. |
| `load/short-queue.toml` | 0 | |
| `load/downloads.toml`: other people's downloads in the queue | 0 | 8 to 18% of the joins are kept out |
| `load/gigabit.toml`: a queue of 4 ms | 0 | The headline is 57, 57 and 234 ms |

The figures of [the second release](second-release-figures.md) are in the journal.
