# A small goal that was due within a few turns was short at its time

**Found by** the model that tested the new ad decisions. With 100 viewers and turns of 30 s, a goal of 1,500 by 90 s had 1,429 then, and 1,474 a minute later. 0.6.0 had 1,356 and 1,455.

**Cause.** Prompt receipts are counted while they are also taken to be on their way, so each stage asks for too little. The last shares are so small that chance decides how many viewers draw them, and [the last approach](goal-was-never-met.md) left time for few more tries.

**Fix.** In the last approach, pacing aims 0.8% above the goal, and cuts a turn short if its share would need over a quarter of the time that is left. The table is for 1,000 seeded matches of that story, in which 1,530 is allowed.

| Aim | Part of the time left | Short at 90 s | The least then | The most in the end |
|---|---|---|---|---|
| 0.3%, as before | A half | 169 | 1,473 | 1,526 |
| 0.3% | A quarter | 141 | 1,490 | 1,528 |
| 0.8% | A half | 14 | 1,486 | 1,530 |
| **0.8%** | **A quarter** | 5 | 1,495 | 1,528 |
| 0.8% | An eighth | 5 | 1,489 | 1,529 |
| 0.9% | A quarter | 1 | 1,499 | 1,531 |
| 1% | A quarter | 2 | 1,498 | 1,532 |

So about one such goal in 200 was still a few short at its time. No aim was both never short and never over 2%, since each viewer's turn is drawn by itself.

That figure is for this story alone. The fix's tester, a model, used real players. A goal that was due within a minute of the audience's arrival was 3 to 10% short, as with 451 of 500 at 40 s, where 0.6.0 had about 300.

## The double counting

No offer earns twice, so whatever the totals hold beyond the offers that they cover has come early, and is no longer on its way. In the last approach, pacing now takes that off. In the last 24 s it also offers what is lacking within 4 s, in place of 8. The table is for 500 by 40 s, with 60 viewers.

| Attempt | 1,200 seeded matches | Three real ones |
|---|---|---|
| Before | From 87.8%, up to 107.8% | 448 to 458 |
| Take only the two newest offers to be on their way | Up to 127% when receipts are slow | |
| The shorter push alone | From 93.6% | 476 to 492 |
| That, and take off all that came early | From 97.6%, up to 103.6% | **520 to 535** |
| Take off all but one segment's audience | From 96.2%, but a goal of 200 by 60 s reached 131% | 495 to 504 |
| **The same, with the push only in the last 24 s** | From 96.6%, up to 107% | 479 to 485 |

**A wrong guess.** The model's census was exact, and a real one trails by about a segment. Impressions from viewers who had yet to be counted looked early, so real matches passed their goal. The first and the last two rows have such a census.

**Open.** 459 of the 1,200 are still a little short, where 1,045 were. The price is that 87 pass the goal by over 2%, where 17 did, and that the story above can end 2.6% over. Nothing tells the origins how long this audience's receipts take, and each viewer's turn is drawn by itself.

An earlier attempt took off what came early at all times. The worst of 1,000 other matches then missed its goal by 7.3%, and it was undone.

**Tests.** `packages.a_small_goal_that_is_due_within_three_turns_is_met_at_its_time`, `a_goal_that_is_due_within_a_minute_comes_within_two_percent…`, and the expected failure after each.
