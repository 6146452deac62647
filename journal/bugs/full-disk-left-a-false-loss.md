# A disk that was once full during a repair made a later fault stop the totals for good

**Found by** a record tester, a model, reading [the fix for lost disks](lost-disks-went-unreported.md).

**How it showed.** A shard was repaired onto a full disk, which was then freed. After a power loss one other site came back empty.
Nothing was lost, but `status` reported seven losses, and no match that had begun could become final.

**Cause.** A newcomer to a shard notes on its disk that it is empty, and clears the note once what it has fetched is flushed. It asked
for that flush once, and the log drops its waiters when a write fails. The disk then said "empty" until the next recovery.

**Fix.** A replica that counts asks again at each tick while the note stands, as it does for its part in a handover.

**Test.** `Accounts.DisksThatWereFullAsTheyWereRefilledAreNotTakenForEmptyLater`.
