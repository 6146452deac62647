# The radar was a mirror image of real tracking, and took any unit for metres

**Found by** a tester, a model, with SkillCorner's and Metrica's published matches.

**How it showed.** The left-back was on the right wing. Positions from 0 to 1 got 200, and put everyone on the centre spot.

**Cause.** `y` was drawn downwards, as on a screen, and the manual named no axes. The built-in match's picture was drawn the same way, so the two agreed.

**Fix.** `y` runs away from the main camera: in the bands, on the watch page and in the built-in picture. Descriptors are as they were. A frame gets 400 if four or more players
are at different places within 1.1 m of the centre spot and nobody is elsewhere. So does one that is measured from a corner, as 0 to 100 and 0 to 105 are.

**Options.**
- Only stating the old direction would have left a provider's metres mirrored by default, which nobody notices without knowing the players.
- Converting fractions would be a guess, since providers who send them differ in which way `y` runs.
- Refusing any frame with most players off the pitch would stop a feed at half-time, when tracked players walk to the tunnel. A frame from a corner has
  nobody on the negative side, someone far behind the goal, and someone else far beyond the touchline.

The check is made only as events arrive, so those that are stored keep their meaning.

**Tests.** "tracking_in_other_units_is_refused" in `tests/overlay/football_test.cpp`, and "the far touchline" in `tests/pixels/bands_test.cpp` and `tests/web/watch_match.test.js`.
