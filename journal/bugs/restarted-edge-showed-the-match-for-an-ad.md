# An edge that had just restarted showed the match in place of an ad

**Found by** a tester's checker of the record, which a model wrote. A viewer failed over to an edge that had restarted 2 s before, and missed one ad.

**Cause.** By reading, an edge serves as soon as it has the feed, and fetches the creatives afterwards, at 100 Mbit/s. A viewer who came in between could also get [the ad in only a segment's sound or picture](match-shows-where-an-ad-cannot.md), or [a garbled second](ad-garbled-after-a-change-of-edge.md).

**Fix.** While it lacks creatives that the match had when it started, an edge redirects requests in a break to another of the session's replicas. It does so for at most 90 s, and never to a request that has been redirected already or came by the shared URL.

| Option, by reading | Why it was not built |
|---|---|
| Stay out of service until the creatives have come | After a power cut, all video would wait for up to 80 s. |
| Redirect whenever a creative is lacking | Just after an upload every edge lacks it, and the whole audience would move for nothing. |

**Test.** `ad_failover.an_edge_that_has_yet_to_fetch_the_creatives_since_its_start_sends_the_viewer_on`.
