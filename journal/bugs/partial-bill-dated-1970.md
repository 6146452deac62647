# `impressions --partial` dated a bill 1970

**Found by** a tester, a model.

**Cause.** What is left of a match that has lost impressions is complete as of no time, which the API gives as 0.

**Fix.** The command leaves the date out.

**Test.** `Table.APartialBillHasNoDate`.
