# Ads that stock players got were in no figure

**Found by** the model that tested bills. Nine of 12 viewers sent no receipts, and the totals had no `delivered`.

**Cause.** Three places took overlays in the picture to mean that a match counts deliveries.

**Fix.** They share `model::counts_deliveries`, which also holds for a match with ads. An edge takes its delivery mark when a match gets its first ad.

**Cost.** Reading such a match's totals asks every shard, unless it has `delivered=false`. The first joiner of an idle shard waits a round trip for its lease.

**Test.** `ImpressionRoutes.AMatchWithAdsReportsDeliveriesWhateverItsCompositor` and `cut_off_edge.has_left_its_mark_if_the_match_got_its_first_ad_after_the_join`.
