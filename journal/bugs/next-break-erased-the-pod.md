# Announcing the next break erased the pod of viewers who were still in the last

**Found by** the model that tested the new ad decisions. With two breaks in a row and a failover, 12 of 12 viewers changed ad half way. 0.6.0 did not do that.

**Cause.** Replicas keep one decision, and edges settled the next break's as soon as it was announced.

**Fix.** An edge settles it ahead of time only if no earlier break lies between the viewer and it.

**What remains, by reading.** A player whose sound has reached the second break, and whose picture changes edge while in the first, gets house ads for the rest of it, with no receipts. Keeping the previous decision as well would end that.

**Test.** `ad_failover.the_next_break_leaves_the_pod_of_a_viewer_who_is_still_in_the_last`.
