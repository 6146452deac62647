# A backup made after an erasure still tied the member to her sessions

**Found by** the operator tester, a model.

**How it showed.** A member was erased during a match that others were watching. A backup made a minute later held her joins in live rows.

**Cause.** An erasure was one more row of the log. The earlier rows stayed until a checkpoint, which needs 4 MiB of log or ten idle minutes.

**Fix.** A replica that learns of an erasure starts a checkpoint at once, as it does for a deleted match, and again after a restart.

**Test.** `Accounts.AnErasedMembersSessionsSoonLeaveEveryDisk`.
