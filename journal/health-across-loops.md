# Health, for an edge with many loops

**Problem.** Standbys, hedges and the door act on what peers' keepalives show. Keepalives come to the control loop, and viewers to the others. A silence is measured on a clock that stands still while
its thread does not run, and each thread has its own, so a viewer loop cannot subtract one from the other.

| Option | Verdict |
|---|---|
| Post each keepalive's time on the monotonic clock, and let each loop work out the silence | If the control loop waits 170 ms for a core, every peer looks silent at once, and every standby gets an alarm. |
| Ask the control loop about each hedge and standby | It is right, but a lost site then brings the control loop a message for each viewer. |
| **The control loop reports each peer's silence, and a loop never adds its own time to it** | Chosen. The work is constant, and a frozen control loop raises no alarm. |

None of the first two was built. A report goes out at each keepalive, at the moment when a silence would reach the alarm, and every 10 ms for about 800 ms after that, since a busy loop allows a peer longer.

**One frozen loop.** The machine's keepalives would go on, and its fallbacks would tell that loop's viewers to stay. So each loop answers a report every 100 ms, and keepalives stop while one has not.
The plan was to stop them after the alarm's 170 ms. But that moves the viewers of every loop, and on a starved host some one of 32 loops is nearly always that late. They stop after 700 ms, which leaves the frozen loop's viewers a second to move.

**The door** needed no control half. The kernel spreads callers evenly over the listeners, and sessions are spread evenly over the loops, so each loop keeps its own, with its share of the least rate.
