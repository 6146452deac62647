# Correcting a scorer flashed "Goal disallowed" beside an unchanged score

**Found by** a tester, a model, who corrected a goal in the only way there is: a `retract` and a new `goal`.

**How it showed.** "Goal disallowed" stood beside 1–0 for one segment, and then "Goal!" for 12 s. The manual gave each banner at least 6 s.

**Cause.** There were two. Nothing told a correction from a disallowed goal. And any change of score that was *waiting* ended the turn of the banner on screen,
where only one that had just come should have.

**Fix.** If one segment brings a goal's retraction and another goal for that side, the retraction is marked as replaced. It has no banner, and is listed as
"Correction". The mark passes from seal to seal with the queue of banners. Changes of score that come together each get their 6 s.

**Options.**
- Pairing them in the tracker, by their stamps, needs a guess at how far apart a feed may stamp them, and in which order. The segment decides exactly whether a viewer saw the score fall.
- Leaving out only the banner would have left "Goal disallowed" in the list, from which the watch page makes its own banners.
- The new goal keeps its banner, which is how the right name reaches the picture. An event that amends another would need none.

**Tests.** "a_corrected_goal_is_never_called_disallowed" and the two after it, in `tests/overlay/football_test.cpp`.
