# A session that had acknowledged little or nothing cost its successor receipts

**Found by** the model that [bounded the horizon](replacing-session-waited-for-receipts.md), by reading.

**How it showed.** While a replica was silent, a join that replaced a session which nobody had used got no receipts for 3 s. In a match that can be rewound, it got none for any earlier segment.

**Cause.** A horizon is one for all of a shard's sessions, and has no lower end.

**Fix.** Before a session's first receipt is sent, a read quorum is told of a *floor* for that session, five segments lower. An older receipt lowers it first. An end gives up only what lies between the floor and the horizon, and nothing if there is no floor.

A horizon for each session would have changed every record in every round. A floor changes once, and again when the viewer goes back.

**Cost.** A session's first receipt at each edge takes one more round trip.

**Wrong at first.** The floor was the first receipt's own segment. A slightly older receipt then waited for a read, and was dropped if the session had just ended.

**Since then.** Segments that the ended session had skipped above its floor were still given up, so [announced ranges](replacing-session-earned-nothing-by-rewinding.md#with-a-replica-silent) have replaced the floor.

**Tests.** `MemberLimit.WithAReplicaSilentAJoinThatTimedOutFiveTimesEarnsAtOnce` and `WithAReplicaSilentARewindingJoinEarnsWhatCameBeforeTheEndedSessionBegan`.
