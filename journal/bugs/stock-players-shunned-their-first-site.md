# Stock players were never sent back to their first site

**Found by** the tester of recorded runs on full links, a model. 0.6.0 has it too.

**How it showed.** One of three full sites was lost and came back, and then another was lost. Twelve of 71 players were up to 9.8 s late at an overfull edge, while the first site had room.

**Cause.** A stock player does not say which edge has failed it, so the next edge takes that to be the session's first. It then sent the player anywhere but to that site.

**Fix.** A site that is only guessed comes last, and is tried once for each segment. A player that cannot reach it comes back for the same segment, and is then kept.

The first version did so for every player. That sent apps back to the silent site that they had named, and `slow_bursts.a_site_that_goes_silent_in_the_middle_of_one_makes_nobody_late` failed on 11 seeds of 12, where it had failed on none.

The second did so for any player that named no site. Two more simulations then failed: the simplest player went back to its starved edge, and stock players to one that had just gone silent. So it now applies only to stock players, and only
while their first edge's keepalives come. With two of five sites lost, `restless_crowd.nor_when_a_second_is` then failed on 4 seeds of 60, one of which CI plays, against 2 without the fix. Several players had followed one hint of room,
so each is now counted against it. That leaves 3 of 60.

**Test.** `redirects.for_want_of_room_try_a_site_that_the_viewer_may_have_left_last_and_once_a_segment`.
