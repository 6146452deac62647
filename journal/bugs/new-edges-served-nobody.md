# Edges that were added while one site of three was lost served nobody

**Found by** the model that tested upgrades.

**How it showed.** `add` called four new edges in service. They served none of 200 joins, of which 80 were refused.

**Cause.** With two sites running, no replicas could be planned, so a new edge got no shard for its joins.

**Fix.** A new shard is founded on the two running sites, with a learner in the lost one. Each write then needs both sites, as in the older shards. Lending the new edge its neighbours' shards was not built, since failover and its reserve go by a shard's home.

**Test.** `Layout.AnEdgeThatIsAddedWhileOneSiteOfThreeIsLostGetsShardsAsSafeAsTheOthers`.
