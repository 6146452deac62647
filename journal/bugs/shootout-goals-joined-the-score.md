# Goals in the shoot-out turned 3–3 into 7–5

**Found by** a tester, a model, who knew that several providers report a scored kick as a goal.

**Cause.** The tracker counted a `goal` in any period.

**Fix.** A goal that is stamped after the shoot-out began is a scored kick. It goes by stamps, and not by the period in force, because
feeds report late in three ways: a goal of extra time after `shootout`, the winning kick after `full_time`, and `shootout` itself after the first kicks.
In the last case those goals leave the score when it comes.

**Options.** Refusing such a goal with 400 would hold up the whole feed at the worst moment. It would also need the match's state where events are checked, which has none.

**What remains.** A feed that never says `shootout` cannot be told from one with late goals. The best guess would take a goal that is stamped after extra time's `full_time` for a kick. But a missed winner that is then entered by hand has the same events, and the result would be a draw.
An operator can send `shootout` by hand with an earlier stamp, and the kicks then leave the score. `football.known_issue_a_kick_joins_the_score_until_somebody_sends_shootout` shows both.
A feed that reports no misses shows only the kicks that were scored.

**Tests.** "a_goal_in_the_shootout_is_a_scored_kick" and the next, in `tests/overlay/football_test.cpp`.
