# Restarting everything during a match

**Problem.** Viewers survive a killed machine, but they wait for it: up to 1.2 s. An upgrade should cost them
nothing, and should not use up the faults that the replicas are meant to survive.

**Chosen.** `touchline restart` drains each wave before it stops it, so viewers move between segments and the
wave's shards have a full set of other replicas. A wave takes one machine from each of several sites. Taking a site
at a time would need fewer waves, but sends its viewers far away and needs a site's worth of room next door. Simply
restarting without a drain would be quicker still; neither was built.

A drained machine stays `draining` while it is down. If silence made it `dead`, its return would make it `active`
against the operator's wish.

## Runs

`bench/scale/rolling_restart.py`: 6 sites of 3, 10 to 80 ms apart, three edges a wave, 2,800 viewers at cost 100.

| Run | Restart took | Longest wait | Answers other than 200, 204 and 307 | Violations |
|---|---|---|---|---|
| 1 | 148 s | 45 ms | 0 | 0 |
| 2 | 151 s | 573 ms | 0 | 0 |
| 3 | 150 s | 194 ms | 0 | 0 |

Run 1 does not count: I guessed that 120 s of match would do, and the last two waves had no audience. A wave takes
about 20 s.

Runs 2 and 3 shared 8 cores with builds. In run 2, 64 of 274,334 segments took over 300 ms, all between seconds 10
and 18, around the start of the restart; I could not tell the restart from the busy host there. Its logs showed
edges asking for the map 1,548 times: an origin learnt of another's new epoch only at its next read of etcd, so its
sites heard the epoch named and fetched it. Origins now pass a new map straight to each other, and run 3 asked 24
times.
