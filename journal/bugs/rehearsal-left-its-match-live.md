# A rehearsal left its match live

**Found by** the tester of drills, a model.

**How it showed.** The first origin was down when `rehearse --cluster` ended. It exited with 0, and its match stayed live. Edges went on reserving that match's rate, and refused 27 of 120 joins to the next one.

**Cause.** It sent the end once, to one origin, and ignored the answer. A hang-up, a second Ctrl-C or a failure before second 0 sent nothing.

**Fix.** Ending is a phase that every way out passes through. It asks the origins in turn, by the loop that breaks and drains each had a copy of. If none confirms, the run fails and names the match. Printing no longer throws once the terminal has gone.

**Test.** `Rehearsal.EndsItsMatchThoughItsTerminalAndTheFirstOriginHaveGone`.
