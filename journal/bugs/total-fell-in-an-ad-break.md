# An edge's total fell as an ad break began

**Found by** a tester, a model, that checked a record of requests against the promises.

**How it showed.** One site was frozen, and one origin could not hear another site. A healthy edge then answered 352 and 347. Nothing was lost.

**Cause.** A node takes a row of totals only if it counts as much as the one that it holds. That was one sum, of the sponsors' impressions and the ads' events. So an origin that lacked some impressions, but had newer ad events, replaced a fuller one.

**Fix.** Neither sum may fall, unless the row is complete up to the moment when the one that is held was taken.

**Options.** Forbidding either fall outright was judged by reading. A segment has one receipt, and if an ad's ever replaces a sponsor's, a count moves between the sums. Every later row would then be refused, and the totals would go stale or be taken for a loss.
For the same reason the detectors of losses still compare the one sum. They look only at rows that are complete up to then, so new events can hide a loss there just as new impressions can.

**Not covered.** If a sponsor's receipt is ever replaced by an ad's, `total` falls by that one. No run has shown it, since a segment in a break earns only what its pod says.

**Test.** `Totals.NeitherImpressionsNorAdEventsFallBecauseTheOthersRose`.
