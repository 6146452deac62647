# Stock players that were behind made live viewers late

**Found by** the model that tested crowds.

**How it showed.** On half-full links, 21 stock players went back 30 s. About 130 segments of the 54 live viewers were late, by up to 9 s. Players that started behind did the same.

**Cause.** A request with no `wait` went to the front of the queue whatever its segment's age, until its session had had 16.

**Fix.** Each segment gives a viewer [one turn](../seats.md), and the rest of its requests get what is spare. The tester's script then had none late of 759. Demoting by age would not do, since healthy stock players stay up to 15 segments behind.

**Cost.** A player fills its buffer only between bursts.

**Tests.** `seats.stock_players_who_are_behind_catch_up_in_what_is_spare` and `restless_crowd.*`.
