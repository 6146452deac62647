# Viewers who went back got a sponsor whose goal was met

**Found by** the model that tested bills. 100 late joiners added about 500 impressions to a goal of 300.

**Cause.** A segment's odds are in its seal, and were set for the audience of that time.

**Fix.** The catalogue records the segments during which each goal was met. A session that joined then gets none of its turns, and neither does one that joins the replay. What a session is shown stays a pure function.

**Open.** Goals are checked as segments are sealed, so one that is first reached during the replay keeps its turns. `packages.known_issue_a_goal_that_only_the_replay_meets_keeps_its_turns` shows that.

**Test.** `packages.a_met_goal_gets_nothing_from_later_sessions_that_go_back`.
