# An ad's events were billed to a viewer who never saw it begin

**Found by** a model that checked recorded histories against the promises.

**How it showed.** With no fault and no seek, a viewer who joined 2 to 4 s into an ad earned a quartile with no start. One bill had 6 starts and 12 midpoints.

**Cause.** The edge decided, as it sent a segment, whether its event would count. A request that lacked only the one or two segments before it might have overtaken them, so it had the benefit of the doubt. A join just after an ad's start looks the same. Only later requests tell the two apart, and by then the receipt has been given.

**Fix.** Every segment of an ad has a receipt, and [the replicas count from what they hold](../ads-from-the-stored-set.md).

**Tests.** `ad_counting.totals_and_deliveries_are_what_a_plain_model_says`, and `house_break.a_tail_is_shown_and_counts_only_once_the_viewer_has_gone_back`.
