# The member limit trusted fewer replicas than can make a receipt count

**Found by** the ledger tester and the leads tester, both models.

**How it showed.** A segment was confirmed more than five times for one member:
- ten times, with two replicas a shard and joins at both machines at once;
- six times, when a replica had just restarted, or a drain had just begun;
- six or seven times with no fault, when one site was 180 ms or more away.

**Cause.** One replica's copy of a run is enough to count, since repair spreads it and a run that is held is confirmed. But a
join waited only for a read quorum, which is one replica of two. An end waited 200 ms for slow replicas, and then ignored them. And
a recovering replica took fresh receipts before it had learnt of the ends that it missed.

**Fix.** A join waits until a majority has flushed it, and each flush carries that replica's answer. That also closes the gap of a
power loss just after a join. A replica that does not count drops viewers' batches. If any replica of the ended session is silent,
the new session starts after every segment that the old one's lease could still bring.

**Cost.** Joins wait for a flush, and stop while most of the member's replicas cannot write, or one of two is down. While a replica
is silent, a join at the limit earns nothing until two segments after the newest that its shard has had a receipt for.

**Options.** Refusing such a run in repair would break the grow-only set. Starting just after the newest segment is not enough:
the silent replica can be the edge that serves the old session, and it goes on taking receipts for up to 3 s. Excusing a dead replica
leaves its disk free to bring a sixth when it returns.

**Wrong at first.** The lease was turned into a number of segments by their length. The tester of that fix, a model, got a sixth count with short
segments, and with a publisher that was catching up: segments can come faster than they play. Holding the join for the 3 s of the lease was not tried,
since a player gives a named edge 1 s, and each repeat of its join would end another session.

**The second fix** counts segments, not time. A lease covers receipts only below a *horizon*, which the round that renewed it told to a read quorum.
An end reads the horizon at a majority, and the new session starts there. A receipt beyond its lease's horizon waits for one more round trip. That is
a session's first at an edge, or one of a backlog. The horizon is an ordinary record, so the last release's replicas keep it too.

**Tests.** `Invariant.NoSegmentCountsMoreOftenThanAMemberMayHaveSessions` (200 seeds pass), `MemberLimitOfTwoReplicas.*`,
`MemberLimit.WithAReplicaSilentASixthJoinEarnsOnlyAfterAllThatItMayTake`, `MemberLimit.ASilentReplicaEarnsNothing…`, `MemberLimit.ItOutlivesAPowerLossJustAfterAJoin` and
`Acknowledgement.AReplicaThatIsRecoveringTakesNoReceiptPastAnEndThatItMissed`.
