# Mending a period that was sent too soon lost the added time

**Found by** the model that tested a match day.

**How it showed.** A mistaken `full_time` was amended to `second_half`. The clock ran again without its +5, and the first `second_half` could no longer be amended.

**Cause.** Only the present period was kept, with the `seq` of the mistake.

**Fix.** Every period is kept as reported, and one that says the same as another is dropped.

**Test.** `arrival_order.a_period_that_was_sent_too_soon_and_mended_leaves_nothing`.
