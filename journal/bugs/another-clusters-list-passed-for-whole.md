# A restore took another cluster's list of revocations

**Found by** the model that tested the fixes to restores.

**How it showed.** On empty disks, `--revocations` named a staging cluster's file by mistake. The command said that revocations stayed in force. An erased and revoked member was named again, and could join.

**Cause.** Every cluster's list has the same name, and did not say whose it was.

**Fix.** Each update writes the cluster's id into the operator's list, and `restore` refuses a list with another id. One that 0.6.0 wrote last has none, and is taken on the operator's word.

**Test.** `later_revocations.of_another_cluster_are_refused`.
