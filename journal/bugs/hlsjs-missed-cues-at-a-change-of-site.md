# hls.js missed subtitles when it changed site

**Found by** a developer, a model, in [plays through a lost site](../subtitles.md). It missed up to three cues, in three plays of five.

**Cause,** from its log and source. Each site has its own group of subtitles. At a change of group, hls.js 1.7 removes the old text tracks with their cues. If the new group's attributes are the same, it still counts those segments as buffered, and does not fetch them again.
So it lost all that it had in hand.

**Fix.** Each site's subtitles have a `STABLE-RENDITION-ID` of their own, which is what hls.js compares first. Three players missed 4, 2 and 4 cues before, and none after.

**A wrong guess.** It did the same with plain files, so we had put it down as a fault that no server could mend.

**Test.** "subtitles follow the picture to another site", in `tests/web/stock_faults.test.js`.
