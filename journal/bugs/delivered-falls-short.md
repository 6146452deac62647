# `delivered` fell short after a crash, and did not say so

**Found by** a model, in [the runs on deliveries](../deliveries-and-erasure.md): 520 of 600.

**Cause.** An edge gathers deliveries for about 10 s before it writes them, and a killed one takes those with it. Nothing recorded that
they existed.

**Fix.** With its first delivery for a shard and match, an edge writes a mark there, and it clears the mark once all that it gathered is stored. While
any mark stands, `delivered` has `"incomplete": true`. A killed edge's mark stands for good, and goes into the final bill. So does that of an edge which
gave up on a batch.

**Cost.** Two small writes for each spell of deliveries. The figure is called incomplete while a match is being watched, which it is.

**Limit.** An edge that dies before its first mark reaches any replica leaves no trace. That takes a death within a round trip of the first
delivery after a pause, or during a cut that began before it.

**Options, by reading.** Writing each delivery at once would cost a write for each segment sent, for a figure that is no part of a bill. Having the origins
note which edges restarted would blame matches that such an edge never served, and miss a batch that was given up on.

**Test.** `Accounts.DeliveriesSayWhenTheyLackWhatAnEdgeHoldsOrTookWithIt`.
