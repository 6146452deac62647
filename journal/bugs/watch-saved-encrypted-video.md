# `touchline watch --output` saved a file that could not be played

**Found by** the tester of playback, a model. The match was protected, and the command gave no warning.

**Cause.** It copied the segments, and never looked at `EXT-X-KEY`.

**Fix.** It fails, and says that the match is encrypted. Saving the key would undo what the protection is for.

**Test.** `test_watch_saves_nothing_that_would_not_play`, in `tests/listings`.
