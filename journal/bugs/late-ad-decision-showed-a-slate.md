# An ad decision that settled in mid-segment showed the blackout's slate

**Found by** the record tester, a model. With replicas that took 1.5 s as a break began, a streamed segment had three parts of the match and then the "no entry" sign.

**Cause.** Once the decision stood, the ad was due in the next part. It would not have decoded after the match, so the edge fell back to a slate.

**Fix.** A later part shows what this edge's earlier parts of that segment showed.

**Test.** `ad_failover.a_segment_that_began_with_the_match_ends_with_it`.
