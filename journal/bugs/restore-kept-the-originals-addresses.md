# A drill on former hosts reached into the running cluster

**Found by** the tester of the operator's tools, a model.

**How it showed.** A cluster had moved, and a backup of it was tried out on the old machines. The copy's origins used the running cluster's etcd, whose edges changed store up to 16 times in 45 s. With only one origin's old machine in the drill, deleting a match there emptied the running cluster's bucket.

**Cause.** A node ignores a former address in its settings, since those may be stale. `restore` used the same rule, so the copy's map kept the running cluster's addresses. That also made it seem that an origin had kept its address. And any node's old data on the host counted as that origin's.

**Fix.** One question decides both: does the restored cluster have every one of the backup's origins at its address, and does this host's origin still have its old data? Then it is a restore *in place*, which treats its settings as any start does,
and claims the bucket. Any other restore may be a copy, so it takes every address from the settings, and claims nothing. It names the nodes that it moves back to former addresses.

**Wrong at first.** Every restore took the settings' addresses. The tester of the fix, a model, moved an edge as the manual says, which leaves the origins' settings as they were. A restore in place then moved it back.

The bucket was then claimed by any one origin with its old data and address. That lost the original's video if the backup was from before that origin had moved, and the drill used its old machine.

The addresses then did not depend on the old data. The model that tested the operator's commands took a backup after the edges had moved and before the origins did, and tried it out on the wiped old hosts. That copy dialled the running cluster's edges.

**Why the addresses need that question.** No rule for one node at a time can do. Stale settings in a restore in place, and the right settings for a drill on former hosts, can list the same edge at the same former address. Only the origins tell them apart. Nor can an origin's own former address be taken for stale, or a drill on old disks would get the address of an origin that is running.

**Cost.** After an origin has been moved or replaced, the restore of an earlier backup needs `--take-bucket`. An origin host that has both an empty disk and old settings can move a node back, until `touchline add` is run.

**What remains.** A copy with every origin at the backup's address, and one of their disks or a clone of it, looks just like a restore in place. That takes a network of its own that reaches the same bucket, or an original whose origins have all moved. It also keeps the backup's address for an edge that its settings move back.

| Option, by reading | Why not |
|---|---|
| Never claim without `--take-bucket` | After every ordinary restore, deleted matches would keep their video in the bucket for good. |
| The running cluster leaves a sign of life in the bucket | It costs a write every few seconds for ever. An original that is down for the drill, or runs 0.6.0, leaves none. |

**Test.** `test_a_former_address_is_ignored_only_in_a_restore_in_place` and `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt`. `ScriptedBackup.KnownIssueACloneUnderTheSameAddressesLeavesTheBucketAlone` is expected to fail.
