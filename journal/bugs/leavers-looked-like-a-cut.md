# When two sites' last viewers left, a third refused joins as if it were cut off

**Found by** the record tester, a model.

**How it showed.** With no fault, about a third of 320 joins got 503 "This site cannot hear the others".

**Cause.** An edge sends keepalives only to its viewers' fallbacks, and stopped without a word. Silence from two sites at once is the sign of a cut.

**Fix.** An edge says when it stops on purpose, and that silence is left out. An older edge ignores the message.

**Test.** `standby.sites_whose_last_viewers_have_left_are_not_taken_for_a_cut`.
