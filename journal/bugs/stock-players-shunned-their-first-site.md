# Stock players were never sent back to their first site

**Found by** the tester of recorded runs on full links, a model. 0.6.0 has it too.

**How it showed.** One of three full sites was lost and came back, and then another was lost. Twelve of 71 players were up to 9.8 s late at an overfull edge, while the first site had room.

**Cause.** A stock player does not say which edge has failed it, so the next edge takes that to be the session's first. It then sent the player anywhere but to that site.

**Fix.** A site that is only guessed comes last. The edge remembers where it has sent any stock player, and goes on sending it there. One that comes back for the same segment is sent to another site once, and is then kept.

The first version did so for every player. That sent apps back to the silent site that they had named, and `slow_bursts.a_site_that_goes_silent_in_the_middle_of_one_makes_nobody_late` failed on 11 seeds of 12, where it had failed on none.

The second did so for any player that named no site, which sent the simplest player back to its starved edge. So it now applies only to stock players. The rest was found by trial, against the tester's story, which fills
both links, and 60 seeds of `restless_crowd.nor_when_a_second_is`. CI plays the first four of those.

| Version | The story passed | Seeds with late video |
|---|---|---|
| Never send a player back | 0 of 3 | 2 |
| Send it back whenever that site reports room | 4 of 5 | Not counted, but seed 1 was one |
| Only while that edge's keepalives come | 0 of 2 | 4, with seed 1 |
| Count each redirect against the room | 1 of 2 | Not played |
| Both | 0 of 1 | 3 |
| Count each player once | 0 of 3 | 4, with seed 1 |
| **Count each player once, and go on sending it to the same edge** | 4 of 5 | 3 |

A stock player is redirected for each segment. Unless the edge remembers where it sent it, the player needs room there each time, although it has a place.

The runs that still failed had [another cause](returned-edge-was-taken-for-silent.md). Before we knew that, we used the memory for every redirect of a stock player, and 2 of 5 runs passed. We guessed that players
were being sent to the edge that had just died, and gave them a second try. That left 4 of 10. With the other cause mended, 5 of 5 passed.

**Tests.** `redirects.for_want_of_room_try_a_site_that_the_viewer_may_have_left_last_and_once_a_segment` and `redirects.of_a_stock_player_*`.
