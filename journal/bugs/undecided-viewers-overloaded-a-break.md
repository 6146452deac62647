# A break with many undecided viewers overloaded the edges

**Found by** the model that tested the new ad decisions. With no fault, 10,000 viewers on five edges and three cores were undecided when a break was announced. Tens of thousands of segments were late, and up to 2,174 viewers lost the house ad. 0.6.0 had neither fault.

**Cause.** [Agreeing on the house ads](../ad-decisions.md) took two flushed calls to five replicas for each viewer. An edge made them all at once, and messages between nodes go before video.

**Fix.** An edge gathers the reads, promises and decisions of a shard for 10 ms, and sends up to 128 in one call. Each session is still tallied alone, so the agreement is unchanged. A call that offers the house ads is flushed as urgent, since video may be waiting for it.

| Build | Edges' CPU seconds in a break's first 2 s | Late segments in three breaks |
|---|---|---|
| Before | 3.1 to 3.9 | 13,009 |
| Shared calls | 1.3 to 1.5 | 225 |
| Shared calls and urgent flushes | 1.2 to 1.5 | 0 in each of three runs |
| No ad server | 0.6 | 0 |

The host was busy, and less so in the later runs, so the urgent flush's own gain is not certain.

That left [a wait for the replicas](undecided-viewer-waited-for-the-replicas.md), whose fix also ended these calls for all but those who arrive in a break.

**Test.** `ad_failover.a_crowd_is_settled_in_shared_calls_and_each_viewer_keeps_its_own_pod`.
