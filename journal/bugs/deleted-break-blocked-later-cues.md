# A break that was ended by hand blocked later cues

**Found by** the model that tested connectors.

**How it showed.** A cue had no length and lost its return. After `DELETE /breaks`, the source's next break was ignored.

**Cause.** The schedule still ran the first event for 20 minutes, and took later starts for nested ones.

**Fix.** Cues are [kept by event](../scte-35-cues.md#telling-breaks-apart). One with no length that is no longer played holds back only single ads and its own continuations.

**Test.** `cues.a_break_whose_return_is_lost_holds_up_no_other_once_it_is_ended_by_hand`.
