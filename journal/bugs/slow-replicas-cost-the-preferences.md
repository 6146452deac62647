# Replicas that were only slow were taken for an outage

**Found by** the independent check, which a model wrote, in one run of its suite `quotas`.

**How it showed.** 1.4 s after the edges had been left 40% of a core, one of them sent seven viewers a segment with `"preferences": null`, each after about 430 ms.
The protocol allows that only beyond the fault model, and every replica was running.

**Wrong at first.** We took the report to mean that the overlay was not plain. The rule is also broken by a plain segment outside an outage, and the sender refuses any other without a lease.

**Cause.** An edge gave up on a lease after 400 ms. A viewer who had asked late, as after a failover, had no time left for a redirect, and so got plain video without preferences.
The run's logs were not kept, so this is from its times, and from a simulation that shows the same.

**Fix.** An edge serves without preferences only if so many replicas have sent it nothing for 2 s since it asked that the rest are no quorum, or if the viewer has waited 2.3 s.
Until then it redirects the viewer if it can, and otherwise goes on waiting.

| Evidence of an outage | Longest wait with every edge cut from the others, 8 seeds |
|---|---|
| None, as before | 3.2 s |
| No majority has answered for this shard | 11 s: an edge that a viewer is sent to has not asked that shard yet |
| **Each peer's silence, whatever it was asked about** | 3.2 s |

**Cost.** While replicas take over a second, a viewer who fails over can be late. If they are heard and give no lease, one segment is.

A checker, a model, measured that: with round trips of 1.4 s, 12 of 60 viewers had one segment 3.4 to 3.6 s after its upload. That is a known issue.

Beyond the fault model, a tester, a model, froze two edges of three. The third redirected its viewers to the frozen ones, and they had no video for 20 to 23 s. With 0.4.0 it was 21 s.

**Tests.** `slow_replicas.*`, of which one is that expected failure, and `delivery.replicas_that_are_heard_and_give_no_lease_hold_up_one_segment_and_no_more`.
