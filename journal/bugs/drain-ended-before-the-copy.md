# With a season of matches, a drain made every edge unhealthy, and ended before the copies did

**Found by** the last record tester, a model, on four sites some way apart with 380 old matches.

**How it showed.** With no fault, `/readyz` failed at every edge from 11 to 39 s after a drain began. A dead site did the same to the three others. `drain` exited with 0 and no short shards,
and one more death then stopped a quarter of the sessions' changes, and all totals, until that machine returned.

**Cause.** A copy took a round trip for each match that was not in memory. After 10 s the handover went on without its newcomer, and the drained machine discarded its copy.
That left two copies and a learner. The shard counted as whole, the learner's edge as unhealthy, and every edge was a learner of some shard.

**Fix.**
- A replica that must read a match back for a copy reads the next 31 that differ as well.
- A handover goes on without a newcomer only if that leaves as many running copies as there were. So a drain waits, and the repair of a dead machine does not.
- A shard with a learner is short.
- A learner that a handover left behind keeps its edge healthy. An edge that starts as a learner is unhealthy until it has its copy, as before.

Both of the tester's scripts now pass, as does the one with a dead site. With 2,000 matches of 12 viewers each, a drain took 34 s on a shared host, and some edge was ready throughout.

**Options, by reading.** A learner could recover from fewer replicas, since every write needed the others. One that had been promoted, and then lost its disk and started from an old map,
could then miss a write, so that was not built. It would help only if a second machine died during a repair.

**Cost.** A drain waits for as long as a newcomer's disk is full, or until a silent newcomer is declared dead. A copy holds up to 31 more matches of a shard in memory, for 10 s.

**Tests.** `ShardRepair.ADrainWaitsForANewcomerThatIsSlowToCopy`, `ShardRepair.ANewcomerThatARepairLeftBehind…` and `ShardRepair.ACopyTakesNoRoundTripForEachOldMatch`.
