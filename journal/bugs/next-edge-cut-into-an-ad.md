# A viewer who had the match for an ad's start was cut into it at the next edge

**Found by** a tester of clients, a model.

**How it showed.** Stock players had the CDN's video as a 30 s ad began. Their edge was drained 16 s later, and three of five then got the ad's last 14 s.

**Cause.** An edge kept the match only for a viewer to whom it had sent the match itself. It read [the other edges' misses](../which-segments-a-session-has-had.md) only for receipts.

**Fix.** It reads them for what it shows too. Reports now say which misses were slates, since the rest of an ad does follow a lifted blackout.
Sound decides for the picture if it comes first, so a session's first request at an edge waits for the round even if it is for sound, when it is in a break.
An edge tells at once of an ad's segment that had been missed before, so a viewer who goes back to the start gets the whole ad from any edges.

**Not covered.** A miss that no claim covers is told in the usual round. A viewer who changes edge within those 2 s still gets the rest of the ad, which earns nothing.

**Tests.** `ad_failover.one_who_had_the_match_for_an_ads_start_keeps_it_at_the_next_edge` and `one_who_goes_back_to_the_start_that_it_missed…`.
`nor_does_it_under_the_claim_of_an_edge_that_died_earlier` expected the ad's tail with no receipt, and now expects the match with none.

**Undone in 0.8.0,** on purpose. What is shown [no longer depends on what a viewer has had](../ads-from-the-stored-set.md#what-is-shown), so such a viewer gets the rest of the ad, which counts for nothing.
