# Replicas that were only slow were taken for an outage

**Found by** the independent check, which a model wrote, in one run of its suite `quotas`.

**How it showed.** 1.4 s after the edges had been left 40% of a core, one of them sent seven viewers a segment with `"preferences": null`, each after about 430 ms.
The protocol allows that only beyond the fault model, and every replica was running.

**Wrong at first.** We took the report to mean that the overlay was not plain. The rule is also broken by a plain segment outside an outage, and the sender refuses any other without a lease.

**Cause.** An edge gave up on a lease after 400 ms. A viewer who had asked late, as after a failover, had no time left for a redirect, and so got plain video without preferences.
The run's logs were not kept, so this is from its times, and from a simulation that shows the same.

**Fix.** An edge serves without preferences only if so many replicas have sent it nothing for 2 s since it asked that the rest are no quorum, or if the viewer has waited 2.3 s.
Until then it goes on waiting.

| Evidence of an outage | Longest wait with every edge cut from the others, 8 seeds |
|---|---|
| None, as before | 3.2 s |
| No majority has answered for this shard | 11 s: an edge that a viewer is sent to has not asked that shard yet |
| **Each peer's silence, whatever it was asked about** | 3.2 s |

**Cost.** If replicas are heard and give no lease, one segment is late.

At first the edge also redirected the viewer while it waited. That [made video late](redirects-for-a-lease-went-to-frozen-edges.md).

**Tests.** `slow_replicas.*` and `delivery.replicas_that_are_heard_and_give_no_lease_hold_up_one_segment_and_no_more`.
