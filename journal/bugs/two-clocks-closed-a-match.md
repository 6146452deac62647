# Two wrong clocks made a bill final, and later receipts were confirmed and never counted

**Found by** the leads tester, a model, starting from a known gap.

**How it showed.** Two origins' clocks were two hours ahead for 12 s. A live match's `complete_as_of` was 7,199 s in the future,
and a match that had just ended became final. Once the clocks were right again, a receipt got 200 and the final total stayed at 1.

**Cause.** Cluster time followed any two clocks. The bill was stored for good, but replicas worked out from the time, for each
request, whether receipts were closed.

**Fix.** Closing is now stored where it is obeyed. The bill's writer first stores a closing record at a majority of each shard,
and sends it again with every read. A closed replica refuses all receipts, even one that it holds, since repair can bring a run
that the bill lacks. A bill from an earlier release has a record under the same key, so it closes its shards too. Replicas also
refuse once they hear of final totals, which covers a shard that is planned later. Cluster time steps only when every origin's
clock has, in either direction: after a step back, a match would end with an old date and close when the clocks returned.

**Options.**
- A flag in the match's head does not say when a cut-off replica has heard it, so the bill would still rest on a wait.
- Storing the record without sending it with the reads is not enough. Of three replicas, one can take a run and then the record,
  while the read goes to the other two, of which one then takes the run.
- Counting the hour on monotonic clocks, or never stepping without an operator, would also cover three clocks that are wrong
  alike. Neither is built: from inside, that case is the same as a host that was suspended, and every test of final totals on real
  processes passes the hour in that way. So three wrong clocks still close a match early, and receipts that come in its hour are
  refused. None that was confirmed is lost.

**Tests.** `Invariant.ABillHoldsEveryReceiptThatIsEverConfirmed`, in which no clock ever closes the match (300 seeds pass), and
`cluster_time.it_follows_when_every_origin_is_corrected_and_not_before`.
