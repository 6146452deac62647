# An edge with no lease redirected its viewers to frozen or equally slow edges

**Found by** a tester and a checker, both models.

**How it showed.** With two edges of three frozen, the third sent its viewers to them, and a player that does not hedge had no video for 20 to 23 s.
With round trips of 1.4 s between edges, 12 of 60 viewers had one segment 3.4 to 3.6 s after its upload. We took these for two bugs.

**Cause.** After 400 ms without a lease, an edge guessed that it alone was cut off, and redirected. Nothing supported the guess. A frozen replica takes
the connection and never answers. A slow one starts the wait anew: a trace showed viewers going through five edges in a row.

**Fix.** An edge redirects for want of a lease only in an outage, and never to a replica that is not answering it. Once the origins have had their 20 s to call
that replica dead, and have not, the fault is between the two of them, and it counts again.

| Rule, 8 seeds each | Redirects to frozen edges | Seeds with late video at 1.4 s |
|---|---|---|
| As before | 1,077 | 8 |
| Skip a replica that has been silent for 1 s | 99 | 8 |
| For 700 ms | 40 | 8 |
| For 200 ms | 0 | 8, and one wait of 8.1 s |
| For 200 ms, and try no other in its place | 0 | 4 |
| **For 200 ms, and redirect only in an outage** | 0 | 0 |

The origins' load reports were not used as evidence. They vouch for a site, and the frozen machine may have a healthy neighbour.

**Cost.** An edge that hears the origins but none of a viewer's other replicas sends that viewer plain video for 24 s, before it redirects.

**Tests.** `frozen_replicas.*` and `slow_replicas.that_take_over_a_second_cost_neither_time_nor_the_preferences`.
