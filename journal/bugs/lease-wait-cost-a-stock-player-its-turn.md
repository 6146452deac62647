# A wait for its lease cost a stock player its turn

**Found by** a model that traced the failing seeds of `restless_crowd.three_times_too_large_keeps_its_longest_watching_viewers_on_time`.

**How it showed.** On an overfull edge, a stock player that had watched from the start came back from a pause, and had no video for 4 to 14 s. This was 4 of the 9 seeds in 60 that failed.

**Cause.** On a full link, only the newest five segments can be had in turn. The player asked for the fifth newest, and waited 370 ms for its lease. A new segment came meanwhile, so its request was now for the sixth.
It gave up after 800 ms, and was a newcomer at every other edge.

**Fix.** What counts is how far behind the player was when it asked.

**Test.** `seats.one_that_was_near_enough_when_it_asked_keeps_its_turn`. Those four seeds pass.
