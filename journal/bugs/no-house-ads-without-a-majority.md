# Without a majority of its replicas, an undecided viewer gets no house ads

**Found by** the model that tested the new ad decisions. With an ad server in the plan and one of two edges down, 12 of 12 undecided viewers got the match for a whole break. 0.6.0 showed them the house ads.

**Cause.** The house ads are now a decision like any other, which a majority must store.

**Fix.** None: this is open, as the cost of one pod for each break. An edge that cannot reach a majority cannot know that no other edge has stored the server's answer.

**Test.** `ad_failover.known_issue_an_undecided_viewer_gets_no_house_ads_without_a_majority`.
