# Open: a restore undoes the changes of revocations that no list has

**Found by** the model that wrote the lists.

**How it showed.** With every disk lost and no `--revocations`, members who were revoked since the backup get in. Members whom a full list of 0.5.0 forgot that it had let back in are shut out again.

**Cause.** No copy of those entries is left.

**Why it is open.** Nothing can bring them back. Refusing to restore would only keep the service down, so the command says that it has no list.

| Option, by reading | Why not |
|---|---|
| Let no member in until the operator gives a list | A cluster that has never revoked anybody has none to give, and its disks look the same. |
| Put the operator's list in each host's keys folder | It is as old as the last copy of that folder. Taken for the whole list, it would bring back members who were erased later. |
| Keep a copy in the archive's bucket | Most clusters have none, and a copy of a cluster shares it. |
| Drop a backup's revocations that 0.5.0's later list lacks | That list also lacks those that it never heard of, so a revoked member could get in. |

**Test.** `Revocations.known_issue_a_restore_undoes_the_changes_that_no_list_has` is expected to fail.
