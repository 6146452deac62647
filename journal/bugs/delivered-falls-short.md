# `delivered` fell short after a crash, and did not say so

Partly open. **Found by** a model, in [the runs on deliveries](../deliveries-and-erasure.md): 520 of 600.

**Cause.** An edge gathers deliveries for about 10 s before it writes them, and a killed one takes those with it. Nothing recorded that
they existed.

**Fix.** With its first delivery for a shard and match, an edge writes a mark there, and it clears the mark once all that it gathered is stored. While
any mark stands, `delivered` has `"incomplete": true`. A killed edge's mark stands for good, and goes into the final bill. So does that of an edge which
gave up on a batch.

**Cost.** Two small writes for each spell of deliveries. The figure is called incomplete while a match is being watched, which it is.

**Wrong at first.** The mark was written when the edge heard that a response had arrived, which can be seconds after it was sent. A tester, a model, read that.
It now stands from the sending.

**What is still open.** An edge that dies before its first mark reaches any replica leaves no trace. That takes a death within a round trip of its first
response for the shard after a pause, or during a cut that began up to 3 s before it. Two ways to close it were worked out by reading, and neither was tried:
- Hold that response until a majority has flushed the mark. Video would wait for disks, for the sake of an estimate.
- Keep the mark for as long as a viewer has a place, send it with each lease round, and give a joiner no lease before its first round. No response would then leave
  before a read quorum has the mark. `incomplete` would last 30 s after a viewer vanishes, and for good if an edge died with only idle places.

**Options, by reading.** Writing each delivery at once would cost a write for each segment sent, for a figure that is no part of a bill. Having the origins
note which edges restarted would blame matches that such an edge never served, and miss a batch that was given up on.

**Tests.** `Accounts.DeliveriesSayWhenTheyLackWhatAnEdgeHoldsOrTookWithIt` and `delivery_writing.is_incomplete_if…`. The expected failure is `delivery_writing.known_issue_…`.
