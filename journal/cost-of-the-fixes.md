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
