# An edge that was moved and then removed served again after `recover empty`

**Found by** operator5, a model that tested the operator's tools.

**How it showed.** The removed edge's process was left running. In the new store the edge was active under its first address, and the removed host confirmed joins.

**Cause.** A removal was listed under the edge's name and its last host. The new map came from the origins' settings, which still had the first host.

**Fix.** A removal has an entry for each host that the map knows the edge to have had. An `undrain` lifts only that of the host that is then in the map.

**Test.** `earlier_removals.cover_the_hosts_that_the_edge_had_before`.

**What remains.** Both were found by reading.

- The map keeps eight former addresses, so settings that are more than eight moves old still bring the edge back. `earlier_removals.known_issue_they_miss_a_host_that_the_edge_left_over_eight_moves_before`
  is expected to fail. No fix was tried.
- The mesh bars a node, not a host. If the operator releases the edge or gives it a new host, a removed host that this store's map has never listed is not refused.
