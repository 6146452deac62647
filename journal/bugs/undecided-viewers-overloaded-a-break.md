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

**Not built.** Showing the house ads at once to a viewer who was read as undecided would cost nothing. But another edge may have stored the server's answer since, and a failover would then change the ad.

**Still open.** If a break is announced just before its first segment, an undecided viewer's video waits for two round trips to the replicas, for about a second at most. The work also still goes before video, at about 0.08 ms for each viewer, down from 0.3.

**Tests.** `ad_failover.a_crowd_is_settled_in_shared_calls_and_each_viewer_keeps_its_own_pod`, and for what is open, `ad_failover.known_issue_an_undecided_viewers_video_waits_for_the_replicas`.
