# A node with no totals yet gave a session's live runs, though the match had a bill

**Found by** the fourth record tester, a model, by reading.

**Cause.** Only the totals name the bill, and one session could be read without them. The live runs can hold a receipt that was never confirmed, and that the bill lacks.

**Fix.** Once a match is old enough to have a bill, that read gets 503 until the node has its totals.

**Test.** `ImpressionRoutes.ASessionIsReadWithoutTotalsOnlyWhileItsMatchCannotHaveABill`.
