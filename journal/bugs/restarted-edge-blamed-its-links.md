# An edge that started during a pause was unhealthy until the next segment

**Found by** an operator tester, a model.

**How it showed.** A site was restarted while the match was paused. `status` then said that the newest segment had taken seconds to reach
it, and to check its links.

**Cause.** The feed's lag was the time from the newest seal to its arrival, though the edge had not been running when it was sealed.

**Fix.** A segment that was sealed before the edge started counts as no lag.

**Test.** `Operating.AnEdgeThatStartsDuringAPauseDoesNotBlameItsLinks`.
