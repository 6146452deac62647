# A small goal that is due within a few turns is short at its time

**Found by** the model that tested the new ad decisions. With 100 viewers and turns of 30 s, a goal of 1,500 by 90 s had 1,429 then, and 1,474 a minute later. 0.6.0 had 1,356 and 1,455.

**Cause.** It is not fully traced. Prompt receipts are counted while they are also taken to be on their way, so each stage asks for too little, and [the last approach](goal-was-never-met.md) has time for few stages. After `goals_by_s`, what is lacking is again spread over a turn and a half.

**Fix.** None: this is open. One attempt took what had been earned beyond the learned yield away from what is on its way. The worst of 20 seeded matches still had only 1,495, and the worst of 1,000 others missed its goal by 7.3%, where 2% is allowed. It was undone.

**Test.** `packages.known_issue_a_small_goal_that_is_due_within_three_turns_is_short_at_its_time`.
