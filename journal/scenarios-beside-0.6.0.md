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

The 6% in two squeezes was [a real fault](bugs/seats-changed-hands-in-a-squeeze.md). In `own-lines`, the late are mostly stock players who allow a segment 0.8 s, on lines that need all of that.
