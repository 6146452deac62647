# HAProxy passed a full edge's refusal on to players who were watching

**Found by** the tester of recorded runs on full links, a model. 0.6.0 has it too.

**How it showed.** Native players filled nine edges to the limit on joins. When a site was lost, came back or was drained, up to 55 segments got 503, at which such players skip or stop.

**Cause.** An edge that is over its reserve refuses a session with no place there if another edge has room. A balancer cannot be told which one. HAProxy tried four at random, and then gave the player the last refusal. Places that moved players had left behind made more edges look full.

**Fix.** `haproxy.lua` takes a refusal for a failed try, so twelve edges can be asked. Its last try carries `hops=1`, which edges already serve whatever their load. The balancer of `up` does the same on its last try. Weights that show an edge's reserve would only have made refusals rarer, so they were not tried.

**Test.** `test_haproxy_has_a_player_served_although_each_edge_that_it_tries_is_full`. The change to the balancer of `up` has none.
