# Viewers who came back from a pause made those who had stayed late

**Found by** the model that tested crowds.

**How it showed.** Half of a full network's viewers paused for 45 s, newcomers took their places, and they came back. Of 2,016 segments of those who never paused, 124 were late, by up to 20 s.

**Cause.** An overfull edge left behind whoever happened to be last in its queue.

**Fix.** [Seats](../seats.md) go to those who have watched longest, and a viewer whose place has lapsed starts again. The tester's script then had none late of 2,040.

**What remains.** Those who come back, and fit nowhere, wait for what is spare. `known_issues.admission` shows that they are not refused.

**Test.** `seats.those_whose_places_have_lapsed_come_after_those_who_stayed`.
