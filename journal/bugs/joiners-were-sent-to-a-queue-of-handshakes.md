# Joiners were sent to an edge whose handshakes waited for seconds

Partly open.

**Found by** the independent check, and again by the overload tester. Both are models.

**How it showed.** 4,800 people came within 3 s to three HTTPS edges with a tenth of a core each. Up to 19 segments were late in each run.

**Cause.** We had taken the late viewers for people who were already watching. Their hedges' times showed that they were on their first request, over a new connection. One edge had taken their join, and another had given them a place.
An edge refuses such places while callers wait too long, but it looked only at the queue for `accept`. That queue is short, since accepting is cheap. The crowd waits afterwards, for its hellos to be answered, and there the newest goes first.
So a joiner's hello could lie at the bottom for 4 s. The simulated edge has one queue for both, so no simulation showed it.

**Fix.** The wait of new callers includes that of the loop's class `handshakes`.

On four cores, one run before the fix had 17 late and admitted 2,194. Two with it had none, and admitted 2,068 and 2,151. Two later runs had more changes, and a host so busy that it held up the load generator itself.
One had none late and admitted 1,297, with the generator 0.6 s behind. The other had 1,537 late, with the generator 2.5 s behind.

**What remains.** A fifth run, on a calm host, had 8 late and admitted 1,981. The two viewers that its report names were joiners as before, whose hellos waited for 5 s.
By reading, an edge still gives places until its handshakes have waited for a burst and 500 ms, while the newest go first from 200 ms on. So a wave of callers can bury a joiner who was placed just before it.
Refusing from 200 ms on would narrow that, and would refuse more joins in any rush. It has not been tried.

**Test.** `Https.TheWaitOfNewCallersIncludesThatOfHellosWhoseConnectionsHaveBeenAccepted`.
