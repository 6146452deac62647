# Goals in the shoot-out turned 3–3 into 7–5

**Found by** a tester, a model, who knew that several providers report a scored kick as a goal.

**Cause.** The tracker counted a `goal` in any period.

**Fix.** A goal that is stamped after the shoot-out began is a scored kick. It goes by stamps, and not by the period in force, because
feeds report late in three ways: a goal of extra time after `shootout`, the winning kick after `full_time`, and `shootout` itself after the first kicks.
In the last case those goals leave the score when it comes.

**Options.** Refusing such a goal with 400 would hold up the whole feed at the worst moment. It would also need the match's state where events are checked, which has none.

**A feed that never says `shootout`.** Its kicks still joined the score. Only kicks can follow the `full_time` that ends extra time, so the shoot-out now begins there, once two goals or kicks are stamped after it.

| Rule | Verdict |
|---|---|
| The first such goal begins it | A missed winner that is entered by hand has the same events, and the result would be a draw. |
| Any two such goals | Corrections are often stamped when they are sent, so two changed scorers would begin a shoot-out. |
| Two, less amendments, and less the goals that have been retracted or deleted since | Chosen. It is wrong only if the score at the whistle lacked two goals, and both are then entered with the wrong time. |
| The same after the 90 minutes | A feed that names no periods of extra time would lose those goals. |

The tester of that fix, a model, then corrected a scorer after the whistle, in a feed that sent proper kicks. The kicks began the shoot-out, the corrected goal became one of them, and a 1-1 draw showed as 0-1.
Now a feed that reports a scored kick as such is never guessed at, and an amendment of an earlier goal is never a kick. A goal that is retracted and sent again after the whistle still is one, if the feed's kicks are goals too.

The next tester, also a model, broke both halves of that. "Earlier" was judged by arrival, so a kick that was reported before a late `full_time` left the shoot-out when it was amended, and a late goal entered it. An incident now keeps the
earliest stamp that it has had. And one miss that was mended by hand into a scored `shootout_kick` moved every other kick into the score. A feed is now guessed at once it has more goals after the whistle than scored kicks.
Ignoring kicks that had been amended was the other option. It would have guessed at a proper feed whose only scored kick had its taker named afterwards.
The tester of that, a model, found that a deletion lost the earliest stamp, so the amendment now keeps it. Kicks after a late `shootout` were also set against the goals from before it.

**The first kick** was still in the score until the second, because a missed winner that is stamped as it is entered has the same events. Two facts tell them apart. A winner that is entered by hand comes from a source that reports no periods.
And no shoot-out ends after one kick, so a lone one is a goal again at the next `full_time`, and always in the match's result. That also leaves the results of stored matches as they were.

**What remains.** A feed that stamps a missed winner after its own whistle shows it as a kick until then. If nothing marks the end of play either, kicks are the same events as goals in added time.
An operator can send `shootout` by hand with an earlier stamp, and the kicks then leave the score.
A kick that was first stamped before the whistle cannot be amended into the shoot-out, since a corrected goal has the same events. Retract it, and send it again.
Retractions and deletions are still judged by their arrival, so one that comes late can put off the shoot-out by a kick: `known_issue_a_retraction_that_comes_late…`.
A feed that reports no misses shows only the kicks that were scored.

**Tests.** "a_goal_in_the_shootout_is_a_scored_kick" and `after_extra_time.*`, in `tests/overlay/football_test.cpp`.
