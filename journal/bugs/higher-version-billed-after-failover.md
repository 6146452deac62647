# At an edge that had no lease yet, the wrong one of two sponsors was billed

**Found by** the record tester, a model.

**How it showed.** A viewer held two receipts for one number, from before and after a change of sponsor, and sent both in its first
request at another edge. The newer one was billed.

**Cause.** Receipts that waited for a lease were kept by segment number alone, and the first to come stayed.

**Fix.** They wait in a run list, which keeps the lower version as everywhere else. A full queue also takes a second receipt for a number
that it holds, since that number will be confirmed.

**Test.** `Acknowledgement.OfTwoThatComeBeforeTheLeaseTheLowerVersionCounts`.
