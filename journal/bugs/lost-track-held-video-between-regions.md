# One lost file made video late between regions

**Found by** the model that tested ladders, before the change that caused it was released.

**How it showed.** With origins 150 ms apart, one file of one track never came. Viewers waited 4.3 s between segments of 2 s, where 0.6.0 took 3.2 to 3.4 s.

**Cause.** [Five round trips were added](../one-write-for-a-ladder.md) to the 1.5 s for which a late track is awaited. The sum was more than the 2 s by which video may be late.

**Fix.** The wait is the longer of the two, not their sum. So a late track's way between the origins comes out of its 1.5 s, as in 0.6.0.

**Test.** `LadderBetweenRegions.ALostSegmentOfAnyTrackMakesNoVideoTwoSecondsLate`.
