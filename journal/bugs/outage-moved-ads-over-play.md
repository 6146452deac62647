# After a source's outage, ads covered the match

**Found by** the model that tested connectors.

**How it showed.** A source was silent until after its break, and ads then hid up to 12 s of play.

**Cause.** The outage was spliced out of the timeline, but the cues kept their places on it.

**Fix.** [Lost time counts toward the breaks](../scte-35-cues.md#lost-time).

**Test.** `SpliceQueue.AnOutageLeavesOnlyThePartOfABreakThatLiesOutsideIt` and `cues.lost_video_counts_toward_a_break`.
