# A restore undoes later revocations and erasures

**Found by** the tester that followed leads, a model. **Open.**

**How it showed.** A member was revoked and erased after a backup. After the restore her join got 201, and her session was known as hers.
`restore` said nothing.

**Cause.** Both facts live only in the store that a restore sets aside.

**What was done.** `restore` and the manual now say to make them again. That is a reminder, and no fix.

**Options, all by reading.**
- A list beside the operator's keys outlives a restore. But `restore` runs on each host, where that list is not, so the operator would still
  have to run something. It would also miss whatever was sent to the routes, and would keep the hash of each erased member for good.
- Taking them from the data that is set aside works only if those disks have survived, and a restore is mostly for when they have not. Each
  origin host would then load a different store.

**Test.** `backups.known_issue_a_member_who_was_revoked_after_the_backup_stays_out`, an expected failure.
