# Going from five origins to four left a region half of the votes for a second

**Found by** the model that tested the fixes for hosts.

**How it showed.** The region with two origins was lost 0.6 s after another region's origin was removed, and publishing stopped.

**Cause.** Two members must leave etcd: the removed one, and the new standby. An origin removed one for each listing of the members, and listed them once a second.

**Fix.** etcd's answer to a removal lists the members that remain, and the origin acts on that at once. [A few round trips](region-lost-during-a-replacement.md) remain.

**Test.** `Votes.AStandbyGivesUpItsVoteStraightAfterTheRemovalThatMadeItOne`.
