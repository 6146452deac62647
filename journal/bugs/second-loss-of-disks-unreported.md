# A second loss of most of a shard's disks was not reported

**Found by** a record tester, a model, reading [the fix for the first loss](lost-disks-went-unreported.md).

**How it showed.** Every edge was emptied between matches, and the map did not change again. In a later match two of three disks were
lost. The totals were 200 with 0 of 5, and nothing was reported.

**Cause.** The origins record a loss under the epoch of the map that reports it. They added one to an epoch that the controller had
already raised, so the next loss's mark looked recorded. The simulation raised the epoch after revising the map, and so hid it.

**Fix.** The map's own epoch is recorded. The simulation raises it first, as the controller does.

**Test.** `Accounts.ASecondLossOfDisksIsReportedThoughNothingElseHasChangedTheMap`.
