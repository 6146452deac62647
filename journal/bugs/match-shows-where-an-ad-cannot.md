# Open: the match shows where an edge cannot show the ad

**Found by** the model that added ads.

**How it shows.** An edge lacks a creative, a session's replicas take over a second at a failover, or the encoder changes its format. The viewer gets the match, which earns nothing.

An edge that has just restarted [sends the viewer on](restarted-edge-showed-the-match-for-an-ad.md) where it can. If a viewer takes a segment's sound from an edge that lacks the ad and its picture from another, only one of them has the ad.

**Why it stays.** The ad's bytes, or the choice of ad, are not there when the segment is due. Waiting would make video late. Showing another ad could give one segment two different receipts, of which the ledger keeps one. After a change of format the origins could encode each ad again, but they do not keep the uploaded files, and it takes as long as the ad lasts.

**Test.** `ad_failover.known_issue_an_edge_that_lacks_the_creative_shows_the_match` is expected to fail. It also asserts that nothing is billed. `known_issue_a_change_of_edge_can_part_a_segments_sound_and_picture` shows the other case.
