# Stretches and exports were shown under a date that they were not read with

**Found by** the ledger, operator and record testers, all models.

**How it showed.** An origin that had lost etcd missed an added machine. Its totals said 40, while its bill by stretch and its
export by session had 10, with the same fresh `complete_as_of` and exit status 0. And with no fault, `total` fell between a
reading by stretch and the next plain one.

**Cause.** The totals learn the number of shards from the edges' reports, but surveys took it from the node's own map. The route
then replaced the node's totals with the survey's sums, and kept the date.

**Fix.** The origins' statements carry the number of shards that they added up. Surveys, exports, `delivered` and the final bill
ask that many. A shard that the map lacks does not answer, which gives 503. `total` stays the node's own, and stretches that add
up to less give 503 too.

**Options.** That last check alone would have missed `by=session`, which has no sum.

**Tests.** `Accounts.AnOriginWithAnOldMapNeverSurveysFewerShardsThanItsTotalsCount`, and
`TotalsJson.StretchesLeaveTheTotalAsItIsAndNeverAddUpToLess`.
