# Open: an ad's beacons can be lost or repeated

**Found by** a rehearsal with a lost site, in which 29,980 of 30,000 came.

**Cause.** A beacon is a GET to a third party, with no id. An edge that fails, or gets no answer, cannot know whether it arrived.

**What was mended.** Every ad that a viewer played again at another edge sent its beacons again. Edges now say in their usual [rounds](../which-segments-a-session-has-had.md) which segments' beacons they have taken on, and others skip those. A repeat now takes a retry, or two edges that deliver one segment within about 2 s. `ad_failover.an_ad_that_is_played_again_at_another_edge_repeats_no_beacon` shows it.

**Why no fix is exact.** Noting a beacon at the replicas before it is sent would end the repeats, and lose every one whose edge then fails. Noting it afterwards would end the losses only if another edge sent it again, which repeats it. Either costs a write for each beacon, and only the tracker could remove a repeat. The ledger's own counts are exact, since a receipt has an id.

**Test.** `ad_failover.known_issue_a_beacon_is_repeated_if_two_edges_deliver_its_segment_within_a_round` is expected to fail.
