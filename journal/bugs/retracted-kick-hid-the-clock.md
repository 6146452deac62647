# A retracted shoot-out kick took the clock off air

**Found by** the model that tested a match day.

**How it showed.** A penalty in normal time was sent as a `shootout_kick`, and retracted. The score read 1–0 (0–0), with no clock, for the rest of the match.

**Cause.** The shoot-out's score was created before the kick was seen to be retracted.

**Fix.** Only a kick that stands creates it. The test holds every kind of incident to the same rule.

**Test.** `arrival_order.an_incident_that_is_taken_back_leaves_nothing`.
