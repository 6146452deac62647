# Open: an ad's beacons can be lost or repeated

**Found by** a rehearsal with a lost site, in which 29,980 of 30,000 came.

**Cause.** A beacon is a GET to a third party, with no id. An edge that fails, or gets no answer, cannot know whether it arrived.

**What was mended.** Every ad that a viewer played again at another edge sent its beacons again, and an edge that failed took its unsent ones with it. The session's record now [says which events have been reported](../ads-from-the-stored-set.md#beacons). A repeat takes a retry, or two edges that read the record within one round trip.

**A wrong guess.** We took that to be rare. A model tester then saw repeats for 20 of 30 viewers who changed edge once, with no fault. Each edge began its period of 5 s at its first delivery, which is the same segment everywhere, so all of them stored and read together. Each edge now has a random phase. In the simulation, with round trips of 100 ms and two edges that deliver one segment at the same moment, the start was repeated in 12 seeds of 20 before, and is in 19 of 200 now. A claim that a majority of the replicas must grant would end most of the rest, and has not been built.

**What got worse.** Beacons follow the stored set, and a failed edge lost up to 10 s of deliveries, which is [now about 300 ms](../billing-by-deliveries.md). If its viewer sends no receipts, nothing fills that hole, and the rest of that ad has no beacons.

**Why no fix is exact.** Noting a beacon at the replicas before it is sent would end the repeats, and lose every one whose edge then fails. Noting it afterwards would end the losses only if another edge sent it again, which repeats it. Either costs a write for each beacon, and only the tracker could remove a repeat. The ledger's own counts are exact, since a receipt has an id.

**Tests.** `two_edges_of_a_viewer.known_issue_both_send_a_beacon_if_they_store_within_a_round_trip` and `served_break.known_issue_one_that_fails_just_after_a_segment_voids_the_rest` are expected to fail.
