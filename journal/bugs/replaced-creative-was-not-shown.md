# A replaced creative was not shown to those for whom it had been chosen

**Found by** the model that tested bills. None of 12 viewers got the corrected file, and nothing was logged.

**Cause.** A decision holds a creative's index, and a replacement has a new one.

**Fix.** An index stands for the creative that had its name when the break began. The break notes how many creatives there were, so an upload during it changes no pod.

**Test.** `ad_plans.a_replacement_takes_the_place_of_the_creative_that_was_chosen`.
