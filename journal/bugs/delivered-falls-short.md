# `delivered` fell short after a crash, and did not say so

**Found by** a model, in [the runs on deliveries](../deliveries-and-erasure.md): 520 of 600.

**Cause.** An edge gathers deliveries for about 10 s before it writes them, and a killed one takes those with it. Nothing recorded that
they existed.

**Fix.** With its first delivery for a shard and match, an edge writes a mark there, and it clears the mark once all that it gathered is stored. While
any mark stands, `delivered` has `"incomplete": true`. A killed edge's mark stands for good, and goes into the final bill.

**Cost.** Two small writes for each spell of deliveries. The figure is called incomplete while a match is being watched, which it is.

**Wrong at first.** The mark was written when the edge heard that a response had arrived, which can be seconds after it was sent. A tester, a model, read that.
It now stands from the sending.

**Wrong again.** The mark and the first response still left together. An edge that was cut off just then, and died, left no trace of up to 3 s of deliveries.

An edge already sends no overlay without a lease, and a lease already means that a read quorum has answered. So in such a match each lease round now carries the mark, and a round
without it gives no lease. A joiner gets a lease without a round only if a quorum has the mark already. When a shard's viewers at an edge have fetched nothing for 5 s and all is stored, the edge
clears the mark and gives up their leases with it. The next request then takes a round trip, unless it comes before its segment.

| Option | Why not |
|---|---|
| Hold the first response until a majority has flushed the mark | Video would wait for disks, and overlays must go on while most disks are full. |
| Keep the mark for as long as a viewer has a place | `incomplete` would last 30 s after a viewer vanishes, and for good if an edge died with only idle places. |

At first a place that was only reserved took the mark too. After a rolling upgrade, edges went on moving viewers who had left, and the figure stayed `incomplete` for over 16 s after the last request. Only a join or a request takes it now.

On real processes, a joiner got two segments from an edge that had just been cut off, and was then killed. 28c9a5b counted 0 and called that complete. Now it is marked.

The first lease also [waits a moment for the mark's flush](power-loss-hid-the-first-deliveries.md). With only two replicas, a read quorum is one, which [can be the edge itself](one-of-two-replicas-lost-its-delivery-mark.md).

**Tried: writing sooner.** In a simulation, an edge was killed 0.4 s after a viewer's 30th segment. A second viewer acknowledged each segment after 2 s, so none of theirs should ever be read as delivered.

| A delivery waits | Counted, of 30 | Readings that had the second viewer's, of 292 |
|---|---|---|
| 5 to 10 s, as now | 25 | 0 |
| 1 to 2 s | 29 | 1 |
| 0.2 to 0.4 s | 30 | 233 |

A player acknowledges later than that once it has a buffer. So a shorter wait makes the figure wrong in every match, to shrink a loss that is rare and is marked. It was not kept.

**Options, by reading.** Writing each delivery at once would cost a write for each segment sent, for a figure that is no part of a bill. It would still lose those whose arrival a killed edge had yet to hear of, and writing before sending would count some that never arrived. Having the origins
note which edges restarted would blame matches that such an edge never served, and miss a batch that was given up on.

**Tests.** `Accounts.DeliveriesSayWhenTheyLackWhatAnEdgeHoldsOrTookWithIt` and `delivery_writing.is_incomplete_if…`, and `cut_off_edge.*`, which cuts an edge off at seven moments.
