# A removed edge served again after a restore or `recover empty`

**Found by** the model that tested backups.

**How it showed.** The host of a removed edge was left running. Within seconds of the new store it was active, and took joins.

**Cause.** Only the map recorded a removal, and the mesh's keys outlive the map.

**Fix.** A removal is [a lasting decision](../lasting-decisions.md). The origins bar such an edge, and remove it once its shards can do without it.

**Test.** `earlier_removals.*`.
