# With a CDN, viewers got an ad's sound over the match, or the reverse

**Found by** the model that tested at full size, and the model that tested features together. After a site was lost in a break, 31 segments of 45 viewers had one track of each, and 4 of those were billed.

**Cause.** Each request went by where the viewer's video came from at that moment, and only a picture made that choice.

**Fix.** Whichever of a segment's tracks an edge sends first decides for the other, and a newcomer's sound makes the choice too. So a viewer who is sent to the CDN still gets from the edge the pictures whose ad's sound it has.

**Open.** An edge knows only what it has sent itself. A viewer who joins, seeks or changes edge in the middle of an ad that it did not begin gets the rest, which counts. A change of edge between a segment's two tracks can still part them: the same story now has 4 such segments, and none billed. A guess by the new edge would be wrong either for those who were at the CDN or for the rest, and knowing would take a write to the replicas for each segment. `ad_failover.known_issue_a_viewer_who_arrives_in_mid_ad_gets_its_tail` and `known_issue_a_change_of_edge_can_part_a_segments_sound_and_picture` show the two.

**Test.** `ad_failover.a_segments_sound_and_picture_are_both_the_ads_or_both_the_matchs`.
