# A restore that was repeated with the list kept erased members on the disk

**Found by** a model that read the restore.

**How it showed.** `restore` says to run it again with `--revocations` if a host has no list. The second run left the edges' ledgers as the first had written them, so they still named members who had been erased since the backup.

**Cause.** A node that had been written and not started was passed over. Members are taken out of a ledger only as it is written.

**Fix.** Each run takes them out again, in place.

**Test.** `backups.a_list_that_is_given_to_a_repeated_restore_takes_erased_members_off_the_disk`. Its first form passed without the fix, since its member had joined and fetched nothing, and so was in no ledger.
