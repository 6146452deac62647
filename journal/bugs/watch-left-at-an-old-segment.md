# `watch` left a live match when its next segment was too old

**Found by** a later viewers' tester, a model.

**Cause.** It took every 410 for the match's end. The failover rules say to go on from the live edge.

**Fix.** After a 410 it reads the playlist. If the match is live, it says what it skips and asks for the newest segment.

**Test.** `Watch.GoesOnFromTheLiveEdgeWhenItsNextSegmentIsTooOld`.
