# A session that was revoked at a drained edge was not listed in the map

**Found by** a record tester, a model, reading [the fix that lists revoked sessions](revoked-and-still-served.md).

**How it showed.** `DELETE /v1/matches/{match}/sessions/{id}` succeeded at a drained edge. An edge that was cut off from the session's
replicas went on serving it.

**Cause.** Revocations reach the origins in an edge's report, and an edge reported only when it had a shard's totals or a handover.

**Fix.** Every edge reports at least every 1.4 s. Reporting only while a revocation waits would have left the same hole for whatever
else comes to ride on a report.

**Test.** `Accounts.ASessionThatIsRevokedAtADrainedEdgeIsListed`.
