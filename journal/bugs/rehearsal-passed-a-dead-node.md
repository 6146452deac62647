# A rehearsal passed although one of its nodes had died, and its page hid lateness

**Found by** a tester of the pages, a model.

| Trigger | The page said | Cause | Fix |
|---|---|---|---|
| A node was killed in a scenario with no faults | "Every promise kept" | Failover hid the death, and nobody looked at the processes. | Each second, a dead node that no happening stopped is a violation of the new kind `error`. So are the refusals that used to be notes. |
| Every site was paused for 8 s | On time 99.86%, with 17% late | Waits ran from the arrival at the site, and a paused site dates that late. | Video that breaks promise 4 is timed from its upload. A tile counts it. |
| The cluster was full | "It did not run to its end" | One phrase stood for every failure. | The report has `failure`, which the page shows. |
| All players were stock ones | A headline of 0 ms | An empty histogram gave 0. | It is `null`, and has no tile. |

On a cluster that the rehearsal did not start, a silent node is only named. Operators rehearse rolling restarts there, and nothing tells those from a crash.

**Tests.** `Rehearsal.FailsWhenOneOfItsNodesDiesUnbidden` and `Rehearsal.FailsWhenVideoIsLate`.
