# A kick that arrived late was shown in the wrong round

**Found by** the model that tested a match day.

**How it showed.** The second taker's miss arrived last, and was shown as the third's.

**Cause.** Kicks were taken by `seq`.

**Fix.** [The state is derived from the events that stand](../standing-events.md), by their stamps.

**Test.** `arrival_order.makes_no_difference`.
