# Three replaced origin machines looked like a first start

**Found by** a model, by reading, and then shown by a test.

**How it showed.** All three origin machines started with new disks while the edges still had theirs. The origins founded a new store without
being told to, and the edges set their data aside. Nothing was deleted, but every match was gone from view with no question asked.

**Cause.** Only a file beside each etcd member's folder told a lost disk from a new one, and a replaced machine lacks that too.

**Fix.** Every node names its store as a mesh connection opens. An origin that finds the cluster's own etcd empty calls the edges, and founds
a store only if no node names one, and either every edge has said so or 5 s have passed since the first did. Otherwise it is unhealthy,
and says why, until `recover empty` is run on its folder. If that was run on the member beside it, it is not asked for again.

**Cost.** A first start needs an edge, and takes 5 s longer if some are absent.

**Limits.** If the only edges within reach have lost their disks too, nothing is left to tell this from a first start. The store records that it was founded without the operator's word,
so an edge that returns and sets its data aside [reports the loss](../witnesses.md) (`etcd_recovery_with_two_edges.a_store_that_was_taken_for_the_first…`). On an existing etcd, an
origin with an empty folder still begins afresh, as the manual says; replacing the origin machines does not empty that etcd.

**Options,** weighed on paper.

| Option | Why not |
|---|---|
| Found a store unless an edge objects within a few seconds | The edges may be down too |
| Wait for every edge, or for most | A first start with absent machines would never end |
| Edges leave their store only for one that was founded on an operator's word | The origins would still serve the empty store, and answer 404 for every match |

**Tests.** `etcd_recovery.three_replaced_machines_found_no_store_until_they_are_asked_to` and
`etcd_recovery.recover_empty_at_each_member_is_enough_when_every_origins_disk_is_emptied_too`.
