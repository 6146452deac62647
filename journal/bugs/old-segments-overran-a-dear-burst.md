# Players who were far behind went first in the first dear bursts after cheap ones

**Found by** a model that traced a failing seed of `restless_crowd.nor_when_a_second_is`.

**How it showed.** The picture went from still to busy on a link that was 95% full. Four live viewers were up to 750 ms beyond the promise, while the edge sent stock players segments that were half a minute old.

**Cause.** [Such players go first only while a burst leaves time](old-segments-overran-a-full-period.md). That was judged by the mean size of recent responses, which said 1.4 s for a burst of 1.9 s.

**Fix.** The real sizes that seat the viewers must leave that time too.

**Gain.** That seed passes. Over 200 seeds, 12 had late video where 13 had, so the other causes are the more common.

**Test.** `seats.nor_when_a_dear_segment_fills_the_link_after_cheap_ones`.
