# With one edge down, `restart` left its site's other edge drained

**Found by** the model that tested upgrades.

**How it showed.** It waited out its time limit for 48 shards to move, and left a whole site out of service.

**Cause.** With fewer than three sites running, no shard moved at all, and nothing told the command so.

**Fix.** A drained machine now passes its copies to another of its own site. If there is none, the origins call it *stranded*. `drain` then fails at once, naming the dead edges. `restart` restarts it with its shards if each has a quorum without it, and otherwise puts it back and names it. Counting such a site as drained was rejected: a death could then have put a majority of a shard in one site.

**Test.** `Layout.WithOneSiteOfThreeLostAMachineIsDrainedIntoItsOwnSite`, the test after it, and `Restart.PutsBackAnEdgeWhoseShardsCannotDoWithoutIt`.
