# The module stopped for good at a gap in the archive

**Found by** the model that tested viewing.

**How it showed.** It showed the last segment before the gap, and then asked for the next for ever.

**Cause.** A 410 was taken only for the end of the match.

**Fix.** After a 410 in old video, the session looks for the next segment that is not a gap. The player goes there once it has played what it has.

**Test.** `tests/web/seeking.test.js`.
