# A sponsor's goal was never met

**Found by** the model that tested bills. A goal of 4,000 by 120 s had 3,931 then, and stopped at 3,986.

**Cause.** A goal counted as met at 99.5%, and what it lacked was always spread over another 24 s or more. With long turns and little time, the pace was also far from even.

**Fix.** Pacing aims 0.3% above the goal, and stops when the totals reach it. It plans to be nearly done 48 s before `goals_by_s`, and from then on a turn whose share is too small is cut short.

**Wrong at first.** Aiming 0.5% above took the worst of 1,000 seeded matches 2.13% past its goal, where 2% is allowed. At 0.3%, one passed it by 6%: its last share was so small that nobody drew a turn, the learned yield faded to a sixteenth, and the next share was far too large. The yield now keeps at least 200 impressions of evidence. Real players still ended 15 short at 120 s, since prompt receipts are counted while they are also taken to be on their way. The test now has those too.

**Test.** `packages.a_goal_is_reached_by_its_time_and_hardly_passed`.
