# A moved cue gave two breaks, and a touching one gave none

**Found by** the model that followed up other testers' leads.

**How it showed.** An event that was announced again for a later time had ads at both times. A break that began 40 ms before the last one's end was lost.

**Cause.** Pending cues were matched by time, and any start within a break counted as nested.

**Fix.** A cue moves a pending one of its id. An event is nested only if it also ends within the other.

**Test.** `cues.one_that_is_sent_again_with_another_time_moves_unless_it_has_taken_effect` and `cues.a_break_may_overlap_the_one_before_by_a_frame`.
