# While video stalled, a phone that reloaded ended a television that was waiting

**Found by** the fourth record tester, a model.

**How it showed.** The television's held request got 403, and four abandoned phone sessions stayed.

**Cause.** Idle time ran from a request's arrival, so after 5 s a viewer who was still waiting looked as if it had stopped.

**Fix.** While a viewer waits for a late segment, and has not hung up, it is idle for no longer than a segment. So is a stock player that reloads its playlist during a stall.
Counting it as a fetch would rank it above a viewer who is really fetching.

**Tests.** `MemberLimit.ATelevisionThatWaitsThroughAStallOutlastsAPhonesReloads`, `delivery.only_a_request_that_is_held_for_longer…` and `delivery.a_stock_player_that_reloads…`.
