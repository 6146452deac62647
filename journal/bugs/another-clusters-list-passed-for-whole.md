# A restore took another cluster's list of revocations

**Found by** the model that tested the fixes to restores.

**How it showed.** On empty disks, `--revocations` named a staging cluster's file by mistake. The command said that revocations stayed in force. An erased and revoked member was named again, and could join.

**Cause.** Every cluster's list has the same name, and did not say whose it was.

**Fix.** Each update writes the cluster's id into the operator's list, and `restore` refuses a list with another id. One that 0.6.0 wrote last has none, and is taken on the operator's word.

The tester of that fix, also a model, left another cluster's list in the operator's folder, and the next `revoke` relabelled it. That command now leaves it alone, and says why.

**Open.** The list on a node's disk has no id, so another cluster's passes if `--revocations` names it. No fix has been tried: `later_revocations.known_issue_another_clusters_pass…`.

**Tests.** `later_revocations.of_another_cluster_are_refused` and `backups.another_clusters_list_in_the_operators_folder_is_not_taken_over`.
