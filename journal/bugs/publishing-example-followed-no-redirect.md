# The manual's first example published nothing when it was run again after a deletion

**Found by** the tester of the origins' fixes, a model.

**How it showed.** Both of its writes got 307, and the match had no segment.

**Cause.** A segment or an event now gets that under a name that has just been used, and the example's `curl` did not follow it.

**Fix.** The example has `-L`. The tester's script runs it as printed. No test in the repository does.
