# A rolling restart used up the room for a lost site

**Found by** the crowds' tester, a model.

**How it showed.** Three full sites had 90 viewers and a waiting crowd. After `touchline restart` they had over 160, on links that carry 142. With no crowd, the second drain still left 57 on one edge and 33 on the other.

**Cause.** An edge that came back empty offered all its places, however far the others were over their limits. A drain never looked for room in the reserve, and fell back on a successor that ignores load. And a displaced viewer avoided the site that it had left until it had settled, which it never does at an edge that is over its limit.

**Fix.** 
1. Each edge reports its limit. Joins stop while the network's viewers are at the sum of the limits. An absent machine's limit stands, less what its loss has freed, so people who leave are still replaced.
2. A drain searches the reserve too.
3. A viewer avoids no site for a drain or a balancer's choice, and stops avoiding one that has been seen to fail, settled or not.

**Option.** Each edge could have reported its room beside its guests. From reading, that counts a returned edge's room twice for as long as the others' reports are stale, so it was not built.

**Test.** `room.an_edge_that_comes_back_empty_keeps_its_room_for_the_excess_of_others`, which admitted 141 before.
