# The final score lacked a goal from the last second

**Found by** a tester of the pages, a model, who stored a goal about 1 s before `touchline end`.

**Cause.** The stored result was the last segment's, and a segment shows only what was stamped before it began. The watch page also ended on the last overlay. We first mended only the page, and its test still failed.

**Fix.** Ending a match applies the stored events that were stamped before the end. The page shows that result once the video has ended.

**Test.** "ends on the final score, although no segment has the last goal", in `tests/web/watch_states.test.js`.
