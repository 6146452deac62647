# The first half's added time stayed on air through the second

**Found by** the model that tested a match day.

**How it showed.** A supplier's backlog brought the added time after the desk had begun the second half, and the clock read 80:00 +3. A late `half_time` stopped the clock, and a late second yellow was not counted as red.

**Cause.** Periods and notices were ordered by `seq`.

**Fix.** [The state is derived from the events that stand](../standing-events.md), by their stamps.

**Test.** `arrival_order.makes_no_difference`.
