# Losing a region while its origin was being replaced stopped the cluster

**Found by** the model that tested regions.

**How it showed.** With two of four origins in the lost region, nothing was published, and neither `remove` nor `recover` helped.

**Cause.** A new origin voted at once, and a region was allowed exactly half of the votes.

**Fix.** That region's newest origin is [a standby](../changing-origins.md#the-standby), with no vote in etcd or among the copies. **Still open:** etcd moves a vote in two writes, and the region has half between them, for a few round trips.
Debian's etcd 3.4 has no joint change of members. Taking the old vote first would leave two voters, so that the loss of either other region stopped it.
Any two of four logs hold every confirmed write, so [`recover follow-survivor`](follow-survivor-beside-a-standby.md) now ends such an outage with no loss, as `etcd_recovery.half_of_the_voters_go_on_…` shows.

No other order helps. etcd 3.4 changes one voter at a time, so the way from three voters to three others leads through two or four. Of two, each region has half, and of four in three regions, one has.
The origins could run `follow-survivor` by themselves. That was not built: it would kill running members on a timeout, and [every version of it](follow-survivor-split-etcd.md) has needed mending.

**Test.** `three_regions.one_is_lost_while_its_origin_is_being_replaced` and `Votes.*`. `Votes.KnownIssueNoRegionHasHalfBetweenTheTwoWritesThatMoveAVote` shows what is open.
