# Open: an ad's beacons can be lost or repeated

**Found by** a rehearsal with a lost site, in which 29,980 of 30,000 came.

**Cause.** A beacon is a GET to a third party, with no id. An edge that fails, or gets no answer, cannot know whether it arrived.

**Why no fix is exact.** Noting a beacon at the replicas before it is sent would end the repeats, and lose every one whose edge then fails. Noting it afterwards would end the losses only if another edge sent it again, which repeats it. Either costs a write for each beacon, and only the tracker could remove a repeat. The ledger's own counts are exact, since a receipt has an id.

**Test.** `ad_failover.known_issue_a_beacon_is_repeated_if_its_segment_is_fetched_again_at_another_edge` is expected to fail.
