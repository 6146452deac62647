# A drained edge sent viewers back to the site that they could not reach

**Found by** a record tester, a model, reading [the fix for a frozen successor](drained-edge-sent-viewers-to-a-frozen-one.md).

**How it showed.** Viewers lost the way to their site, which the other edges still heard. Their second URL was drained, and answered 307 to
the first. They went back and forth for the 20 s of the cut.

**Cause.** A drained edge chose the session's first replica that answered it. A viewer's failover says more than that probe does, and
the edge already knew which site the viewer had left.

**Fix.** Replicas in that site come last, in a drain's moves too.

**What remains.** A player that sends no `from` is taken to have left its shard's home. If it had been moved, that is the wrong site.

**Test.** `redirects.from_a_drained_machine_do_not_lead_back_to_the_site_that_the_viewer_left`.
