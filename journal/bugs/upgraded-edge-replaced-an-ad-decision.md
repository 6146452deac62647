# During an upgrade, a viewer's ad changed in its middle

**Found by** the independent check's upgrade with real video, which a model ran. An edge of 0.6.0 sent half of an ad that the server had chosen, and moved the viewer to an upgraded edge. That sent the house ad's second half, with a receipt.

**Cause.** An edge first has a ballot promised, and then carries on any decision that is only *offered*. Replicas of 0.6.0 drop the promise, so if they alone answered, the old decision seemed to *stand*. That case was thought impossible, and the edge wrote the house ads over it.

**Fix.** It carries on the decision in both cases.

**Test.** `ad_failover.that_decision_stands_though_the_last_releases_replicas_keep_no_promise`.
