# An origin that had just got etcd back gave totals that were dated 25 days ago

**Found by** a record tester, a model, whose checker met it under random faults.

**How it showed.** For a fraction of a second after its outage, an origin answered 200 with a `complete_as_of` of over 30 s ago. After a
restart that was 25 days, the age of a copy that has never been confirmed.

**Cause.** Totals are dated no later than the origin's copy of the matches. A lookup that found the copy too old read that one match again
and went on, but only a whole poll dates the copy.

**Fix.** A lookup for a dated answer also waits for the poll.

**Wrong at first.** A test of real processes, with etcd paused across the restart, passed without the fix: the poll was already waiting, and won.

**Test.** `LateRequests.AnOriginThatHasJustGotEtcdBackFindsAMatchOnlyWithARecentDate`.
