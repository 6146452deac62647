# Players that had gone on kept a place and a seat at each edge that they had tried

**Found by** a model that traced each late viewer of [a simulation with two lost sites](../two-sites-lost.md).

**How it showed.** Three edges with 135 viewers between them counted 152. They unseated, moved and redirected viewers who fitted.

**Cause.** A stock player that is kept waiting hangs up and tries its next URL. Its seat lasted 4 s more, and its place until another edge reported it.

**Fix.** An edge that is over its limit watches the waiting request of a stock player that has turned up there. If the player hangs up and has no other request, the edge gives up its place.

**Options.** Freeing the seat alone gained nothing, since the place still caused redirects and moves. Freeing the place of anyone who hangs up left 24 late in 24 seeds, against 13. A viewer who was placed at that edge then loses its date.

**Test.** `seats.one_that_turns_up_at_a_full_edge_and_hangs_up_keeps_no_place_there`.
