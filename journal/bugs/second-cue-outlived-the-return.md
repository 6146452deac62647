# A second cue kept ads on after the source's return

**Found by** the model that tested ladders, before the change that caused it was released.

**How it showed.** Ads covered play after an early return, if the break was cued in two forms or under two ids, or if a cue within it was stated to end after it. An immediate cue that was repeated through its break made that half as long again. 0.6.0 had none of these faults.

**Cause.** Once [cues were kept by event](../scte-35-cues.md), a return closed only the event with its id. Its double played on, and an event that was waiting began a new break.

**Fix.** An early return also closes the events that cover the same stretch, and those that began within the break and were waiting. A start with the running event's id is a repeat, wherever in that event it falls.

Two other differences from 0.6.0 are kept. A return with the id of the break just before does not end the running one, since it may be a repeat. A second start with the id of one that has yet to take effect moves it.

**Test.** `cues.either_return_ends_a_break_that_was_cued_twice`, `cues.a_return_also_ends_what_began_within_its_break` and `cues.an_immediate_one_that_is_repeated_throughout_its_break_does_not_lengthen_it`.
