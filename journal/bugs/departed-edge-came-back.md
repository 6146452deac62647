# A restore brought back an edge that had joined and left since the backup

**Found by** the model that tested backups.

**How it showed.** The edge was in the map as `dead`. `add` waited for it, `status` failed, and nobody could join for 20 s.

**Cause.** An origin adds to the map every edge that its settings have, and the settings keep removed edges unmarked.

**Fix.** Its removal is [a lasting decision](../lasting-decisions.md). It keeps no shard, so it is removed again at once.

**Test.** `earlier_removals.shut_the_edge_out_at_once_and_remove_it_when_it_has_no_last_copy`.
