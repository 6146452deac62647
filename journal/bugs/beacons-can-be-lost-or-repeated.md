# Open: an ad's beacons can be lost or repeated

**Found by** a rehearsal with a lost site, in which 29,980 of 30,000 came.

**Cause.** A beacon is a GET to a third party, with no id. An edge that fails, or gets no answer, cannot know whether it arrived.

**What was mended.** Every ad that a viewer played again at another edge sent its beacons again, and an edge that failed took its unsent ones with it. The session's record now [says which events have been reported](../ads-from-the-stored-set.md#beacons). A repeat takes a retry, or two edges that read the record within one round trip.

**A wrong guess.** We took that to be rare. A model tester then saw repeats for 20 of 30 viewers who changed edge once, with no fault. Each edge began its period of 5 s at its first delivery, which is the same segment everywhere, so all of them stored and read together. Each edge now has a random phase. In the simulation, with round trips of 100 ms and two edges that deliver one segment at the same moment, the start was repeated in 12 seeds of 20 before, and is in 19 of 200 now.

**A claim.** An edge now writes that the events are reported before it sends their beacons, and each replica says whether it had that already. The edge leaves an event only if most replicas did. Of two claims that reach five replicas, exactly one is left. When a replica is silent they can tie, and then both edges send, since we would rather repeat a beacon than lose it.
A claim covers only the segments since the event before. If it covered the whole play, as the record used to, it could overtake a rival's claim to an earlier event, and neither would send that.
By reading, a beacon is now lost if its edge fails during the claim's round trip, or if the shard changes hands just then, since the claim is then made twice.

**What got worse.** Beacons follow the stored set, and a failed edge lost up to 10 s of deliveries, which is [now about 300 ms](../billing-by-deliveries.md). If its viewer sends no receipts, nothing fills that hole, and the rest of that ad has no beacons.

**Why no fix is exact.** Noting a beacon at the replicas before it is sent would end the repeats, and lose every one whose edge then fails. Noting it afterwards would end the losses only if another edge sent it again, which repeats it. Either costs a write for each beacon, and only the tracker could remove a repeat. The ledger's own counts are exact, since a receipt has an id.

**Tests.** The second half of `ViewerLoops.AtTwoEdgesNeverBoth…` and `served_break.known_issue_one_that_fails_just_after_a_segment_voids_the_rest` are expected to fail.
