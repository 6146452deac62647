# What the fixes of 0.5.0 cost an edge

The fixes add flushes to joins, and make an edge keep processor time spare for a lost site. We expected fewer viewers a core, and said so in the manual before measuring it.

Release 0.4.0 (6bad770) and 96eb213 ran in turn, three times each, on a VM of 32 vCPUs that ran nothing else. Each row gives the least and the most.

| `bench/viewer_cost.py --viewers 1200` | 0.4.0 | With the fixes |
|---|---|---|
| The burst, for each viewer | 36.7 to 37.5 µs | 35.0 to 35.8 µs |
| CPU over the whole period, for each | 97.6 to 99.7 µs | 94.8 to 105.5 µs |
| CPU for a join, on all edges | 1,557 to 1,616 µs | 1,461 to 1,515 µs |

None of these moved by more than hosts differ. The search for viewers a core gave 5,000, 5,000 and 5,936 with the fixes. For 0.4.0 it ran out of the 240 s that it
was given, so the two were not compared.

We repeated the search with more time, and with the later fixes of 9e8119e, again in turn on such a VM:

| `touchline_bench --only touchline_https --trials 4` | 0.4.0 | With the fixes |
|---|---|---|
| First pair | 5,793 | 5,486 |
| Second pair | 5,784 | 5,605 |
| Third pair, when the host kept the VM waiting most | 5,000 | 4,839 |

The fixes were 3 to 5% lower in each pair, which is within the search's own step of 6%. Fixes after that commit were not timed.

The benchmark has one site, so its edges have no lost site to leave room for. On three or six sites, a host that
is short of processor [admits about a third fewer](bugs/no-processor-left-for-a-lost-site.md).

## The fixes after 0.6.0

`touchline rehearse scenarios/ad-break.toml` was played on 7e6ba0cf and on 4386985c in turn, on 32 AMD EPYC cores that did nothing else.

| Seed | Headline, 0.6.0 | Headline, with the fixes | Processor time of the whole run, 0.6.0 | With the fixes |
|---|---|---|---|---|
| 9101 | 104 ms | 99 ms | 211 s | 214 s |
| 9102 | 121 ms | 99 ms | 220 s | 219 s |
| 9103 | 110 ms | 102 ms | 219 s | 227 s |

With the fixes no run had a violation. 0.6.0 had nine of the kind `preferences` on seed 9102, which were not traced. Rewinding, revoking and publishing between regions have not been timed.

## Planned rates and seats

7e6ba0cf and 81c02fa8 ran in turn on 32 AMD EPYC cores, with seeds 9701 to 9703. The later commit has [planned rates](planned-rates.md), room across the network, and seats. These are all the runs.

    touchline rehearse SCENARIO --threads 1 --seed SEED --server-cpus LIST --worker-cpus LIST --workers COUNT

The servers and the viewers had 14 and 18 cores in `rush`. `big-site-lost` had 12 and 10, beside `stock-spill` on 7 and 3. The last three rows are model testers' scripts, with their own seeds, on five cores each.

| Scenario | Admitted, 0.6.0 | Admitted, with the fixes | Late, 0.6.0 | Late, with the fixes |
|---|---|---|---|---|
| `rush` | 70,000 each time | 70,000 each time | 0, 0, 0 | 0, 0, 0 |
| `big-site-lost` | 33,282; 38,047; 34,849 | 31,426; 38,250; 30,299 | 0, 0, 0 | 0, 0, 0 |
| `stock-spill` | 5,161; 5,356; 5,202 | 5,121; 5,185; 5,288 | 0, 0, 5 | 0, 0, 0 |
| Slow hosts lose a site | 5,354; 5,343; 5,432 | 4,333; 4,629; 4,837 | 0, 0, 0 | 0, 0, 0 |
| Players of parts fill a slow host | 344; 358; 363 | 290; 319; 306 | 0, 0, 0 | 0, 0, 0 |
| 4,800 come to slow hosts within 3 s | 3,986; 4,327; 4,836 | 3,355; 3,830; 3,683 | 0, 19, 0 | **2, 19, 8** |

Where links set the limit, the fixes cost 1% of the audience. They cost 6% in `big-site-lost`, which is less than its runs differ, and 14 to 17% on hosts that are short of processor.
The likely cause is that an edge over its processor's limit now stops joins at the others, so the audience no longer creeps up at each edge's lowest estimate. The changes were not timed apart.

The sudden crowd had late video in three runs of three, against one. [It was traced later](bugs/joiners-were-sent-to-a-queue-of-handshakes.md).

The headline of `rush` was 259 to 301 ms, against 247 to 273. That of `stock-spill` fell from between 1,040 and 1,763 ms to between 613 and 787.

## An ad break on ea078ed5

`scenarios/ad-break.toml` was played in turn with 0.6.0, with seeds 7100 to 7102, on 32 cores that did nothing else. Nothing was late or plain, and every total was exact. [Some bands differed](bugs/stats-band-differed-between-edges.md) in both builds.

| | 0.6.0 | ea078ed5 |
|---|---|---|
| Headline, ms | 95, 124, 124 | 355, 112, 231 |
| Slowest 0.1%, ms | 215, 212, 205 | 391, 369, 359 |

Three more runs of ea078ed5, with seed 7100, had headlines of 114 to 134 ms, against 131 to 183 for e157d46f. Their slowest 0.1% were alike, at 370 to 385 ms, so that cost is older than the latest fixes. It fits the wait for the replicas' word after a failover, but was not traced.
