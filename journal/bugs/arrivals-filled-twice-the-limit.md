# An edge took stock players up to twice its limit

**Found by** the crowds' tester, a model.

**How it showed.** Under a shared URL, 72 players were spread as 58, 14 and 0 on links that carry 47. Over half of the first viewers' video was late.

**Cause.** Those who turned up were sent on only from twice the limit, which suits a share of 50%, and only to an edge that was under its limit.

**Fix.** They are sent on from the limit with reserve, to any edge that has some of its reserve left.

**Test.** `room.those_who_turn_up_beyond_the_link_go_to_an_edge_that_has_some_of_its_reserve`.
