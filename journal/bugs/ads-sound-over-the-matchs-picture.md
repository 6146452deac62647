# With a CDN, viewers got an ad's sound over the match, or the reverse

**Found by** the model that tested at full size, and the model that tested features together. After a site was lost in a break, 31 segments of 45 viewers had one track of each, and 4 of those were billed.

**Cause.** Each request went by where the viewer's video came from at that moment, and only a picture made that choice.

**Fix.** Whichever of a segment's tracks an edge sends first decides for the other, and a newcomer's sound makes the choice too. So a viewer who is sent to the CDN still gets from the edge the pictures whose ad's sound it has.

**Open.** A change of edge between a segment's two tracks can still part them: the same story now has 4 such segments, and none billed. A guess by the new edge would be wrong either for those who were at the CDN or for the rest.
[The replicas' word of a missed ad](tail-of-an-ad-was-counted.md) cannot mend it. A player asks for the two tracks together, so the second edge may answer before the first has spoken. And an edge that lacks the creative, or sends the viewer to the CDN, could not follow the first one's choice even if it knew it.
`ad_failover.known_issue_a_change_of_edge_can_part_a_segments_sound_and_picture` is expected to fail.

**Test.** `ad_failover.a_segments_sound_and_picture_are_both_the_ads_or_both_the_matchs`.
