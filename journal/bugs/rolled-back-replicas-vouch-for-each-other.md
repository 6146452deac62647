# Open: a rollback of most replicas is sometimes not reported as a loss

Three replicas of five go back to older disks, the origin that could show it is down, and the edges restart again before it returns. All three then log the rollback, but in one history the totals are not withdrawn.
A change to the timing of repair rounds turned it up, in `LateWitness.KnownIssueARollbackIsSometimesNotReportedAsALoss`. It is beyond the faults that are survived, but the loss should be reported.

**Likely cause, by reading.** `replica_server::compare_stamp` spares a replica that recovered from others that already counted. After a restart of all five, the last to recover can be such a one, although those that vouched for it had been rolled back too.
Three replicas then seem intact. Sparing none would report a false loss when disks are restored one at a time, so a replica would have to remember who vouched for it.
