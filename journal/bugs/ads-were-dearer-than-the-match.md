# An ad break made video late on full links

**Found by** the crowds' tester, a model.

**How it showed.** Video of 1.1 Mbit/s had had one segment at 3. In a break, everyone's segments grew from 270 KB to 720 KB, and a third were late.

**Cause.** Origins encoded an ad by the track's highest rate ever, or by its pixels if that gave more. Edges admitted by the recent mean.

**Fix.** Both use `model::planned_bits_per_s`.

**Cost.** An ad has no more bits than the match, so it looks worse than it did beside video with a low stated rate.

**Test.** `planned_rate.*` and `Specimen.AdsAreEncodedWithinThePlannedRate`.
