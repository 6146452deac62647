# Restarting everything during a match

**Problem.** Viewers survive a killed machine, but they wait for it: up to 1.2 s. An upgrade should cost them
nothing, and should not use up the faults that the keepers are meant to survive.

**Chosen.** `touchline restart` drains each wave before it stops it, so viewers move between segments and the
wave's shards have a full set of other keepers. A wave takes one machine from each of several sites. Taking a site
at a time would need fewer waves, but sends its viewers far away and needs a site's worth of room next door. Simply
restarting without a drain would be quicker still; neither was built.

A drained machine stays `draining` while it is down. If silence made it `dead`, its return would make it `active`
against the operator's wish.

## Runs

`bench/scale/rolling_restart.py`: 6 sites of 3, 10 to 80 ms apart, three edges a wave, 2,800 viewers at cost 100.

| Run | Restart took | Longest wait | Answers other than 200, 204 and 307 | Violations |
|---|---|---|---|---|
| 1 | 148 s | 45 ms | 0 | 0 |

Run 1 does not count: I guessed that 120 s of match would do, and the last two waves had no audience. A wave takes
over 20 s, nearly all of it spent handing shards over.
