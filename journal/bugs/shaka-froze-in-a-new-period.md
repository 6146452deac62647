# Shaka's picture froze a few segments into a new DASH period

**Found by** the tester of playback, a model, who restarted the encoder with one rung in place of two.

**A wrong guess.** The new period was thought to have fewer renditions. It has both, since one stands in for the other.

**Cause,** from Shaka 5.3's source and its streams in a frozen page. Shaka pairs renditions across periods, first by their exact codecs, and does so again at each reload. It had paired 216p with 180p in the new period, and took on that one's
codecs as it played them. At the next reload it then found the old period's 180p to be the best match, and appended that after the new period. The two differed only in H.264's level.

**Fix.** In a browser's manifest, renditions of one H.264 profile all state the highest of their levels. Other players get the true levels, by which a device may choose. Other codecs are as they were, and were not tried.

**Test.** `dash.a_browser_is_told_of_one_level_for_each_profile`. Shaka played on from `216,180` to `240`, and to `240,180`.
