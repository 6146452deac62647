# Simulating the ledger

`tests/sessions` runs the product's own replicas, leases, planner and totals on a fake clock, network and disk. A witness that knows only
the promises judges every lease, read, change, run list and total. Each seed has 30 s of faults, and must then settle to exact totals.

## Can it fail?

The first 4,300 seeds all passed, which proved little. Bugs were then planted, by building against an edited copy of one source file, so
the product has no switches for them. Of seeds 1 to 1,000:

| Planted bug | Seeds that caught it |
|---|---|
| Confirming before the flush | 44 |
| No lease | 199 |
| A recovering replica votes | 29 |
| A replica accepts an old term | 0 with a wrong answer; 1 with late totals |

The last needs a node with an old map, old replicas that also lack the new one, and a finished handover, all at once. Random faults hardly
ever line that up, so it has a scripted case.

## The first 100,000 seeds

Seeds 10,000 to 109,999 gave 23 failures, of two kinds. Neither had shown in the first few thousand.

| Seeds | What the witness saw | Cause | Fix |
|---|---|---|---|
| 13, such as 19,223 | Totals that lacked confirmed impressions | After a restart of everything, an origin with no map took the shards that had reported for all that there were | No totals without a map |
| 10, such as 44,545 | Two choices with one version | A clock that had been far ahead left versions above the clock, so the next was the highest plus one. An unconfirmed one was seen, lost in a power cut, and given again. | Far above the clock, each life of a node steps by its own random amount |

The second fix makes a repeat about a thousand times rarer, and not impossible. If it happens, replicas still agree, since the choice breaks the tie.

The same 100,000 seeds then passed. The replicas' layout had changed in between, so not every seed replayed the same history.

## What it missed

Real runs of `faults.toml` at 6 × 3 (seeds 102 and 201 to 203) showed totals 12 s old for a moment, just as a site that had been frozen for
12 s woke. Counts were exact. The woken replicas read the stale bulletins in their sockets, took the origins' time from them, and put
that date on fresh rows, which replaced better ones. In the simulation a woken node's backlog took no time, so it never acted in
between. It now also delivers some notes again up to 15 s late: 55 of 300 seeds then failed. The fix is that a row's date never falls, and that
a bulletin which would set the time far back is doubted for 2 s.

## Changing preferences in one round trip

A profile of a real run, at 120 changes a viewer an hour, was mostly system calls and wake-ups, and `ledger_cost` showed that changes
made most of the ledger's messages. A change read a majority and then wrote. It now writes at once, with the clock as its version, and
the replicas' replies say whether they hold a higher one; only then is it written again. With that, and 20 ms in place of 10 between urgent flushes, a machine
with 12,000 viewers went from 616 to 341 messages a segment, and from 112 to 88 flushes. The price is that a change which failed is more
likely to take effect later, which was always allowed.
