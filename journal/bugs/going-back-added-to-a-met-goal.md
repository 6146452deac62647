# Viewers who went back got a sponsor whose goal was met

**Found by** the model that tested bills. 100 late joiners added about 500 impressions to a goal of 300.

**Cause.** A segment's odds are in its seal, and were set for the audience of that time.

**Fix.** The catalogue records the segments during which each goal was met. A session that joined then gets none of its turns, and neither does one that joins the replay. What a session is shown stays a pure function.

**In the replay.** Goals were checked only as segments were sealed, so one that was first reached after the end kept its turns. The origins now look at an ended match's totals each second, and add such a goal to the catalogue. A replay's session has no segment to say when it joined, so its token says how many of these goals there were.

Sessions that had already joined keep their turns, as they do in a live match, so a crowd that starts the replay together can still pass a goal. Taking the turns from them too was rejected, since one segment could then have two receipts, and the ledger would keep only one.

**Tests.** `packages.a_met_goal_gets_nothing_from_later_sessions_that_go_back` and `a_goal_that_only_the_replay_meets…`.
