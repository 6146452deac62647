# After etcd went back to before a match's end, no restarted edge ever served again

**Found by** the second tester of clients' records, a model.

**How it showed.** The origin machines went back to a copy from before a match's last segments and its end, or before its creation. The operator
restarted every node and repeated the end, as the manual says. Every edge then answered 503 for good, even after another restart.

**Cause.** An edge saves a match's end but not its seals, and shows the end only once it has that many again. The origins no longer had them.
The edge ignored their new, shorter end, since it already held one, so it never had all that their heartbeats named.

**Fix.** Of two ends that it has yet to show, an edge keeps the one with fewer segments. That does not depend on the order in which they come,
so a neighbour that still holds the lost end cannot bring it back.

**Options.** Preferring whichever end came from an origin fails for the edges that hear only their site's relay.

**Test.** `listing.an_end_whose_segments_etcd_has_lost_gives_way_to_the_origins_own`.
