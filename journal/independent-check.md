# The independent check

## The problem

`rehearse` and the simulation were written by those who wrote the product, and share its reading of the promises. The check
in [tests/independent](../tests/independent/PROMISES.md) was written without reading `src/` or the other tests, in another
language, from the documents alone.

## Choices

| Choice | Why |
|---|---|
| Record raw exchanges, and judge afterwards | A failure can be studied, and a mended judge can be run on the same record. That was needed once. |
| The judge works out the feed from the origins' answers | The publisher repeats each request until it is settled, so races between rivals need no private knowledge. |
| Faults follow each other 3 to 5 s after `/healthz` says 200 | The documents say that a fault ends there. The worst bug came from this. |
| Player waits as short as 200 ms | The rules allow it, and it is what a viewer sends after a failover. It found the endless 204s. |
| Slowness is excused by evidence in the record, never by a wider limit | The same limits then hold on a quiet machine and under sanitizers. |
| Partitions by group id and port, in one network namespace | It works on a cluster from `up` as it is, with no addresses to change. |

## Runs

Unless stated: 6 sites of 2, 300 viewers on three matches, cost 100, three runs at a time on one 8-core VM. A seed draws
other faults after the list of cases changes, so a seed goes with its commit.

| Commit | Seed | Faults | Segments | Result |
|---|---|---|---|---|
| 8219be1 | 101 | 11 | 35,689 | Failed by the judge's own mistake (1); none when judged again |
| 8219be1 | 102 | 21 | 59,697 | The same |
| 8219be1 | 103 | 22 | 51,092 | **Failed:** 18 segments without preferences (2), 59 waits of up to 3.2 s (3), and (1) |
| 8219be1 | 201, real hosts | 6 | 98,150 | Passed |
| 8eff215 | 104 | 20 | 43,150 | Passed |
| 8eff215 | 105 | 20 | 47,748 | **Failed:** 2,404 segments without preferences, 127 late confirmations (2), 24 waits of up to 3.8 s (4) |
| 8eff215 | 106 | 15 | 45,442 | **Failed:** a wrong 429 and two requests never answered (5) |
| 8eff215 | 202, real hosts | 3 | 71,936 | **Failed:** 39 wrong 410s (6) |

The real hosts were 12 one-core VMs for the edges and three two-core VMs for the origins, with clocks up to 75 ms apart.
A power loss there drops whatever was not flushed.

- **Seed 201,** 600 viewers for 330 s: power loss of one site, of two sites and an origin machine, of an origin machine
  while a site was frozen, and three times of all 15 hosts. All 90,345 acknowledged impressions were confirmed and counted,
  and none of 13,679 confirmed changes was lost. The longest wait within the model was 816 ms.
- **Seed 202,** 450 viewers for 326 s: four edges' clocks stepped by +1 h, -1 h and +45 s and back; then full disks at two
  sites and an origin machine for 55 s; then power loss of everything. Only the clock step found anything.

## What the failures were
