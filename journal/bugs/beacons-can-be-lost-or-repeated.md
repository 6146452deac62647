# Open: an ad's beacons can be lost or repeated

**Found by** a rehearsal with a lost site, in which 29,980 of 30,000 came.

**Cause.** A beacon is a GET to a third party, with no id. An edge that fails, or gets no answer, cannot know whether it arrived.

**What was mended.** Every ad that a viewer played again at another edge sent its beacons again, and an edge that failed took its unsent ones with it. The session's record now [says which events have been reported](../ads-from-the-stored-set.md#beacons). A repeat takes a retry, or two edges that read the record within one round trip.

**What got worse.** Beacons follow the stored set, and a failed edge loses up to 10 s of deliveries. If its viewer sends no receipts, nothing fills that hole, and the rest of that ad has no beacons.

**Why no fix is exact.** Noting a beacon at the replicas before it is sent would end the repeats, and lose every one whose edge then fails. Noting it afterwards would end the losses only if another edge sent it again, which repeats it. Either costs a write for each beacon, and only the tracker could remove a repeat. The ledger's own counts are exact, since a receipt has an id.

**Tests.** `served_break.known_issue_two_edges_that_store_at_one_moment_both_send_them` and `known_issue_without_receipts_the_rest_of_that_ad_has_none` are expected to fail.
