# The tail of an ad that the viewer did not begin was counted

**Found by** the model that tested the new ad decisions.

**How it showed.** A viewer who joined or sought into an ad earned its later quartiles and its completion, so an ad could have more completions than starts.

**Cause.** An edge took every viewer that it first saw in mid-ad to have begun it at another edge, as after a failover.

**Fix.** A segment earns only if its session [has been sent all of the ad before it](../which-segments-a-session-has-had.md), by any edge. The tail is still shown, as it would be on television. That entry has the three fixes that came first, and what was wrong with each.

**Open.** These skips look the same as honest play when the answer is due, and they earn.

| Skip | It looks like | Expected failure |
|---|---|---|
| Over one or two segments of an ad, or a join or a seek that far into it, onto one that has an event. Only that event counts. | A request that has overtaken two others | `past_break.known_issue_so_does_a_skip_of_one_or_two_segments_onto_an_event` |
| Over up to eight segments, as the viewer changes edge | A buffer that was filled at an edge which then failed | `past_break.known_issue_a_short_skip_to_another_edge_looks_like_a_failover` |
| Within those eight, in the first three segments after a failover | A retry of one segment, and then the next that the failed edge had not sent | `past_break.known_issue_a_skip_just_after_a_failover_looks_like_what_follows_a_retry` |

So does a seek into an ad as the first request after most of the session's replicas have restarted, since they keep its history in memory.
The independent check has shown that once, and the last row once, both with its rewinding player.

**Tests.** `past_break.*`, `ad_failover.the_tail_of_an_ad_earns_nothing_after_a_join_or_a_seek`, `an_ad_that_was_missed_or_sought_into…`, `a_short_skip_or_one_after_a_pause…` and `a_jump_into_an_ad_at_a_new_edge_earns_nothing`.

**Closed in 0.8.0.** Ads are now [counted from the stored set](../ads-from-the-stored-set.md), so none of those skips earns. `ad_counting_test.cpp` has replaced the tests above.
