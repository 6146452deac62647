# `watch --output` emptied its file, and then refused the match

**Found by** the tester of listings, a model, with an encrypted match. A refused join did the same.

**Cause.** The file was opened for writing before the join, so that a bad path would be reported at once.

**Fix.** It is still opened then, but is emptied only when there is a segment to save.

**Test.** `test_watch_saves_nothing_that_would_not_play`, in `listings.Windows`.
