# An ad was void when a buffer was filled at several edges

**Found by** the model that tested the third fix for [an ad's tail](tail-of-an-ad-was-counted.md). Release 0.6.0 counted it.

**How it showed.** ffmpeg played a replay through a balancer that took four edges in turn. Only the ad's start was counted.

**Cause.** An edge took any step that was longer than twice the time away for a seek.

**Fix.** Edges [share the set of segments that were sent](../which-segments-a-session-has-had.md), and no longer look at times or steps.

**Tests.** `past_break.a_buffer_that_is_filled_at_several_edges_earns` and `ad_failover.an_ad_that_is_fetched_whole_earns_every_event`.
