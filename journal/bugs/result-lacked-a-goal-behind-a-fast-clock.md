# A result lacked a goal that was stored behind an event from a fast clock

**Found by** the tester of listings, a model. One source stamped a corner 3 s ahead, another's goal was confirmed, and the match was ended. The result was 0-0 for good.

**Cause.** [The result](result-lacked-the-last-goal.md) was worked out as a segment is, from the events before the first whose stamp is too late. That only delays a goal in segments, but nothing comes after a result.

**Fix.** The result applies every stored event that is stamped before the end, in feed order, and passes over the others.

**Test.** `named_events.a_result_has_a_goal_that_lies_behind_an_event_from_a_fast_clock`.
