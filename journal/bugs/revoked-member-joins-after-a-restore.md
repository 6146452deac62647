# A revoked member could join just as a restored cluster started

**Found by** CI, under the sanitizers.

**How it showed.** A member who was revoked after the backup got 201. The test was then eased, by moving an assertion ahead of its joins.

**Cause.** Edges served from the backup's map, while the later revocations were still on their way from the nodes' disks. That took a second
or two, or as long as the one node that had them took to start. A join was also checked only on arrival, before it waited for the feed and the map.

**Fix.** A restored map lists every node as awaited. The origins take one off in the same map that takes its entries. Until none is left,
members' tokens get 503 and no edge is healthy. A join is checked again once it has the feed. `restore` no longer merges a list into the map itself.

A tester of this fix, a model, found that an edge which was added after the backup was not awaited. Now a node that the map gains meanwhile is awaited too:
`restoring.an_edge_that_only_the_settings_have…`.

A node that never returns must not keep everybody out. So the origins give up on the rest after 20 s in which none was heard, not counting time
in which no shard had a majority. What only such a node knows comes into force when it starts.

A new store needs no such wait. It has no match until every shard has reported, and those reports carry the entries.

**Cost.** After a restore, joins begin up to 2 s later, or 20 s later if a node stays away.

**Options, by reading.** If each edge applied its own list at once, one with an empty disk would still admit the member.

**Tests.** `later_revocations.are_in_force_before_any_join…` and `RestoredMap.*`. The eased test has its order back, and now checks the first answer.
