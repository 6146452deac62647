# Joins during a still picture overfilled the link

**Found by** the crowds' tester, a model.

**How it showed.** While a card was up, three links that fit 91 viewers admitted 240. When play resumed, 41% of the video was late, by up to 24 s.

**Cause.** A viewer reserved what viewers had been sent in the last 10 s, and a card takes 2 KB a segment. Viewers of all matches also shared one mean, so one HD match slowed joins to a cheap one.

**Fix.** Each viewer reserves [the planned rate](../planned-rates.md) of its own match and rendition.

**Cost.** Video of varying rate admits by its busiest stretch, and no longer by its last 10 s.

**Test.** `room.those_who_join_during_a_still_picture_reserve_the_rate_of_play`, which admitted 240 before, and `room.a_dear_match_does_not_slow_joins_to_a_cheap_one`.
