# Open: a restore undoes the changes of revocations that no list has

**Found by** the model that wrote the lists.

**How it showed.** With every disk lost and no `--revocations`, members who were revoked since the backup get in. Members whom a full list of 0.5.0 forgot that it had let back in are shut out again.

**Cause.** No copy of those entries is left.

**Why it is open.** Nothing can bring them back. Refusing to restore would only keep the service down, so the command says that it has no list.

**Test.** `Revocations.known_issue_a_restore_undoes_the_changes_that_no_list_has` is expected to fail.
