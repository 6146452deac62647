# Stock players were never sent back to their first site

**Found by** the tester of recorded runs on full links, a model. 0.6.0 has it too.

**How it showed.** One of three full sites was lost and came back, and then another was lost. Twelve of 71 players were up to 9.8 s late at an overfull edge, while the first site had room.

**Cause.** A stock player does not say which edge has failed it, so the next edge takes that to be the session's first. It then sent the player anywhere but to that site.

**Fix.** A site that is only guessed comes last, and is tried once for each segment. A player that cannot reach it comes back for the same segment, and is then kept.

The first version did so for every player. That sent apps back to the silent site that they had named, and `slow_bursts.a_site_that_goes_silent_in_the_middle_of_one_makes_nobody_late` failed on 11 seeds of 12, where it had failed on none.

**Test.** `redirects.for_want_of_room_try_a_site_that_the_viewer_may_have_left_last_and_once_a_segment`.
