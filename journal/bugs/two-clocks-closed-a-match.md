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
- Never stepping without an operator would leave every origin unhealthy after a suspended host woke, or a time server was put right.

**Three clocks that step alike** still closed a match early after that fix. Now each node holds a step forward for 61 minutes by its monotonic clock, and
closes receipts, makes bills final and retires matches by the time without it. A node that starts meanwhile learns of the step from the others. A
match closes on time if the step was wrong, and up to an hour late if it was right. Tests that pass the hour by a step set `clock_step_hold_ms` to 0.

**Clocks that step while every origin is down** were still believed. Now a time that comes from wall clocks alone is held in the same way, as a step from 1970.
That costs a first start nothing, since none of its matches can close sooner. After a power loss or a restore, a bill is up to 61 minutes late.
- The hold alone would open last month's matches again for an hour. So an edge takes a match with final totals for closed, and answers 503 for one that may be
  until it has its totals.
- That left about half a second in which such a match took joins. An origin announced the shards' totals as soon as it had a map, and learned which were final up to 200 ms later.
  An operator tester's script, which polls through a power loss, showed nothing when all hosts started together. With the edges 4 s ahead of the origins, it got 42 answers of 2xx in three starts.
  An origin now has no totals until it has read every match, and the same script gets none. That tester is a model.
- At first a final bill was taken to prove that its match's hour had passed, and the hold went back no further. A tester, a model, then ended another match while
  all clocks were two days behind. It closed as soon as they were corrected, since by its date it was older than that bill. One match's date proves nothing of another's.
  The same tester found that this proof was lost if the origins read etcd before they agreed on the time, and final matches then took joins.
- An origin that took its time from an edge did not learn of a held step, and now does.
- Distant origins were thought to prolong each other's holds for ever, by the time that their messages take. The test of that passed without its fix, since what is left only shrinks.
- Saving the time on each origin's disk would delay a bill only by the length of the outage. It was not built: a restore or a new machine has no such file, and needs this rule anyway.
- Asking the edges helps only if they stayed up.

Only closing is held. Cluster time itself still follows three clocks that are wrong alike, since that looks the same as three that were put right.
Token expiry and stamps follow it. The guarantees allow one origin's clock to be wrong.

**Tests.** `Invariant.ABillHoldsEveryReceiptThatIsEverConfirmed`, in which no clock ever closes the match (300 seeds pass), `Accounts.AfterAPowerLossNoNodeTakesAFinalMatchForOpen`,
`cluster_time.it_follows_when_every_origin_is_corrected_and_not_before`, `cluster_time.a_step_forward_proves_nothing…`,
`cluster_time.clocks_that_step_while_every_origin_is_down_prove_nothing` and the two after it, `Clocks.ThreeOriginsThatStepTwoHoursAheadCloseNoMatch`,
`Clocks.ThatAreAllTwoHoursAheadAfterAPowerLossCloseNoMatch` and `ShortHold.AMatchClosesOnceAStepHasLastedAndAPowerLossDoesNotOpenItAgain`.
