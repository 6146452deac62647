# An edge's own slate outranks an ad's start that was fetched again elsewhere

**Found by** the independent check, which a model wrote, as one `bytes.plain_or_not` in the suite `contract` with seed 10110.

**How it showed.** A viewer got a slate for an ad's first half. The blackout was lifted, and it fetched that segment again at another edge, with the ad. The first edge then sent the second half with no receipt.

**Cause,** by reading. `played_from_start` refuses any ad for which this edge has sent a slate, before it looks at what the other edges have sent.

**Fix.** Edges no longer judge what a viewer has had. Ads are [counted from the stored set](../ads-from-the-stored-set.md), where a slate leaves a hole that any edge can fill.

**Test.** `house_break.a_slate_or_the_match_leaves_a_hole_that_any_edge_can_fill`.
