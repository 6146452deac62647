# A backup during which a match became final could never export that bill

**Found by** the operator tester, a model.

**How it showed.** The backup said "complete". After its restore the totals were final, but the bill's stretches and sessions got
"too few replicas" at every node, for good.

**Cause.** A backup copies the edges first and the matches last. A match that became final in between named a bill that the copied
edges lacked, and no origin writes another.

**Fix.** The backup reads which matches are final before it copies the edges, and starts again if another is final at the end.

**Options.** Copying the matches first would let the edges hold impressions of segments that the store lacks. Storing the head without
its final totals would let them change after they had been called final.

**Test.** `ScriptedBackup.OneThatNamesAFinalBillHoldsIt`.
