# A restore with no list let revoked members in

**Found by** the model that wrote the lists.

**How it showed.** With every disk lost and no `--revocations`, members who were revoked since the backup got in. The command only printed a warning.

**Cause.** An empty list and a lost one look the same, and the cluster took the hopeful view.

**Fix.** A restored cluster lets no member in until some node brings [a verdict](earlier-drill-undid-an-erasure.md): that it has a whole list, or that the operator gave `--no-revocations`. Until then joins get 503, and the
status says what to do. Matches, totals and publishing work meanwhile, so a drill can still read them.

| Option, by reading | Why not |
|---|---|
| `restore` refuses a host that has no list | One host with an empty disk is usual, and it cannot know what the others have. |
| Wait only if the backup has some revocation | A cluster's first revocation would still be undone. |
| Let `backup` write an empty list, so that there always is one | Revocations over HTTP do not reach that file, and it would pass for whole. |
| `revoke` also writes to every backup's folder | A backup that has been copied elsewhere would pass for whole. |
| Keep a copy in the archive's bucket | Most clusters have none, and a copy of a cluster shares it. |

**Wrong at first.** This was left open because a cluster that has never revoked anybody has no list to give. Such a cluster now needs the option, which is the price of a safe default.

**Cost.** A script that restores on empty disks with no list must add `--no-revocations`. If that is noticed only after the start, the restore must be repeated with the next `--attempt`.

**Tests.** `later_revocations.that_no_list_has_keep_every_member_out_though_a_drill_had_one`, `later_erasures.with_no_list_nobody_is_named…`, `RestoredMap.AdmitsNobodyUntilAllOfAWholeListIsInIt` and `RestoredMap.TakesAWaiverOnly…`.
