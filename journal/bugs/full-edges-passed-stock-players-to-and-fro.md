# Full edges passed stock players to and fro, or took them back after one segment

**Found by** two testers, both models: one of recorded runs on full links, and one of features that meet. 0.6.0 has the second form too.

**How it showed.** After a site's loss, two full edges of one site sent players to each other until one kept them. Up to nine were late for 20 to 30 s while another site had room.
In the second form, an overfull edge sent a player to an empty one for a single segment, and then kept it.

**Cause.** A stock player forgets a redirect, so it needed room again for each segment, although it had a place. Nor were such players counted against the hint that they were sent by.

**Fix.** An edge remembers where it has sent any stock player, goes on sending it there, and counts it against that room once.

**Tests.** `redirects.of_a_stock_player_*`. Both testers' stories pass, in two runs and in one.
