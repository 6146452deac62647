# An edge that joined a draining site took viewers and shards

**Found by** the model that tested upgrades.

**How it showed.** `drain s0` said that the site was safe to stop, while an edge that had just joined it had 10 viewers and 32 shards.

**Cause.** The map recorded a drain for each machine, and none for the site.

**Fix.** It records the site's drain, and an edge that is added there starts drained.

**Test.** `keeping_the_map.an_edge_that_joins_a_drained_site_starts_drained_until_that_is_undrained`.
