# Every restore forgot every member, and gave up the bucket

**Found by** the model that tested the fixes to the operator's tools. A fix had brought it in, and no release has it.

**How it showed.** After a restore onto the same intact disks and addresses, every host said that it had no list of revocations, and no session named its member. Deleting a match left all 68 of its objects in the bucket.

**Cause.** A host counts as one of the original's if it has data of the store that was backed up. The restore looked for the id in the manifest, which is only a random seed for new stores. The unit tests gave that answer by hand, so they passed.

**Fix.** The id is read from the backup's ledgers, which name their store. A new field in the manifest would have left out the backups that exist.

**Tests.** `later_revocations.outlive_a_restore_on_one_edges_disk`, and for the bucket `tests/operating/test_released.py`.
