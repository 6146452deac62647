# The shipped scenarios beside 0.6.0

No shipped scenario may have more late video than with 0.6.0 (7e6ba0cf). Single runs on a VM that its host was starving had seemed to show far more: 523,178 late segments against 624 in `starved`, and 64,374 against 9,045 in `silent`.
`restart-while-site-down` admitted 8,087 of 12,000. So we played those that had seemed worse again, in turn with 0.6.0, on 32 cores that did nothing else. Each had its own network namespace:

    touchline rehearse scenarios/NAME.toml --seed SEED

## At 1d397bd4

| Scenario | Late with 0.6.0 | Late at 1d397bd4 | Most viewers, before and after |
|---|---|---|---|
| `starved --density 0.5 --duration 130` | 0 | 0 | 37,440 with both |
| `silent --duration 130` | 0 | 0 | 21,600 with both |
| `cases/restart-while-site-down`, three seeds | 0, 0 and 0 | 0, 0 and 0 | 12,000 with both |
| `load/own-lines`, five seeds | 58, 47, 116, 98 and 74 | 95, 48, 83, 81 and 72 | 81 to 83, and 89 to 90 |
| `squeeze` | 47,570 | 50,412 | |
| `load/squeeze-short-queue` | 52,174 | 55,507 | 5,961 and 5,979 |
| `load/squeeze-with-nodes` | 58,950 | 57,807 | |

The large differences were the host's. On four shared cores, `squeeze-cdn` had 29,339 late with 0.6.0 and 5,376 after, and its load generator was over a second behind in both. Such runs compare nothing.

A second comparison had eight cores for each scenario, and seeds 11 to 13.

| Scenario | Late with 0.6.0 | Late at 1d397bd4 |
|---|---|---|
| `squeeze` | 50,624, 50,291 and 53,215 | 53,101, 50,994 and 56,058 |
| `squeeze-cdn` | 0, 0 and 46 | 0, 830 and 706 |
| `full-network-cdn` | 0, 12 and 29 | 15, 7 and 1,538 |
| `full-network` | 0, 0 and 0 | 0, 0 and 0 |

`full-network`, which states no rate, admitted 3,217, 3,300 and 3,149 viewers with 0.6.0, and 2,765, 2,963 and 2,750 after. That 12% was not traced to one change. The servers took 4 to 14% more processor time in the squeezes.

Two differences were real faults: [the few percent in the squeezes](bugs/seats-changed-hands-in-a-squeeze.md), and [the late segments with a CDN](bugs/retried-requests-were-not-sent-to-the-cdn.md). Neither fix changes admission.
In `own-lines`, the late are mostly stock players who allow a segment 0.8 s, on lines that need all of that.

## At de12de29

The seeds that had been worst were played once more, with both fixes. The VM waited 355 s for its host in all, against under 8 s above, and 0.6.0 was not played beside them.

| Scenario | Seed | Late with 0.6.0 | At 1d397bd4 | At de12de29 |
|---|---|---|---|---|
| `squeeze` | 12 | 50,291 | 50,994 | 52,855 |
| `squeeze-cdn` | 12 | 0 | 830 | 90 |
| `squeeze-cdn` | 13 | 46 | 706 | 68 |
| `full-network-cdn` | 13 | 29 | 1,538 | 17 |

So most of the excess with a CDN has gone. These runs do not show that `squeeze` or `squeeze-cdn` is as good as in 0.6.0.
