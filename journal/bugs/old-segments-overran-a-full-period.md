# Players who were half a minute behind went ahead of live viewers on a full link

**Found by** a model that traced each late viewer of [a simulation with two lost sites](../two-sites-lost.md).

**How it showed.** Live viewers were 2.3 to 3.7 s late, at edges with no more viewers than fit.

**Cause.** A stock player's request goes first if it has a turn, and a turn was good for any segment. One that has sought back has turns saved, and gets a new one at each edge that it tries. On a full link those extra segments overran the period, and live viewers came last.

**Fix.** Once a burst takes over 1.7 s, only the newest five segments can be had in turn. Older ones get what is spare. The table is for six, with which a player that had nearly caught up often spent its two turns too early.

| Old segments get what is spare | Seeds of 36 with late video, and late in all |
|---|---|
| Only if they have no turn, as before | 8, and 25 |
| Always | 3, and 5 |
| While bursts are long, which was then 1.6 s. **Kept.** | 4, and 7 |
| While the live viewers who are waiting would be late | 5, and 8 |

"Always" would make a player that stays 20 s behind wait for every burst, on links with plenty of room.

**Cost.** On a link that is over 85% full, such a player waits for the end of the burst.

**Test.** `seats.a_stock_player_that_is_far_behind_goes_first_only_while_bursts_leave_time`.
