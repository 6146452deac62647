# Tracking was held back less than intended, and its test had been loosened

**Found by** the model that listed the known bugs, in the history of the tests.

**How it showed.** With 300 busy matches, 30 frames took 15 batches. The test had allowed 11, and its limit had been raised.

**Cause.** Holding back is meant to keep all tracking to a thousand batches a second, so 300 matches need 300 ms. The hold counted only the matches beyond 100, which let 1,500 through.

**Fix.** It counts them all, and the limit is 11 again.

**Cost.** With 101 to 399 busy matches, tracking is stored up to 0.1 s later. The longest hold is still 0.3 s.

**Test.** `ManyMatchesAtOnce.SendFewerBatchesEachAndHoldUpNoGoalNorAnotherMatch`.
