# A stock player that filled its buffer was taken for one in a loop of redirects

**Found by** the tester of the fixes to redirects, a model. 0.6.0 has it too.

**How it showed.** Real ffmpegs at an overfull edge got three segments from an empty one, and all the rest from the overfull one. Three edges served 0, 9 and 8 viewers. Scripts that fetch one segment at a time had hidden it.

**Cause.** A session had three redirects in 500 ms, whatever it asked for. A real player begins with several segments of each track, so its fourth request was kept, and the player with it.

**Fix.** That count no longer applies to a stock player's overflow, where each request is already sent on twice at most. The edges then served 3, 7 and 7.

**Test.** `redirects.of_a_stock_player_take_room_once_and_then_lead_to_the_same_machine`.
