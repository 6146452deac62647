# A drill on former hosts reached into the running cluster

**Found by** the tester of the operator's tools, a model.

**How it showed.** A cluster had moved, and a backup of it was tried out on the old machines. The copy's origins used the running cluster's etcd, whose edges changed store up to 16 times in 45 s. With only one origin's old machine in the drill, deleting a match there emptied the running cluster's bucket.

**Cause.** A node ignores a former address in its settings, since those may be stale. `restore` used the same rule, so the copy's map kept the running cluster's addresses. That also made it seem that an origin had kept its address. And any node's old data on the host counted as that origin's.

**Fix.** One question decides both: does the restored cluster have every one of the backup's origins, at its address? Then the two cannot run side by side, and it is a restore *in place*. It treats its settings as any start does,
and an origin that still has its old data claims the bucket. Any other restore may be a copy, so it takes every address from the settings, and claims nothing.

**Wrong at first.** Every restore took the settings' addresses. The tester of the fix, a model, moved an edge as the manual says, which leaves the origins' settings as they were. A restore in place then moved it back.

The bucket was then claimed by any one origin with its old data and address. That lost the original's video if the backup was from before that origin had moved, and the drill used its old machine.

**Why the addresses need that question.** No rule for one node at a time can do. Stale settings in a restore in place, and the right settings for a drill on former hosts, can list the same edge at the same former address. Only the origins' addresses tell them apart.

**Cost.** After an origin has been moved or replaced, the restore of an earlier backup needs `--take-bucket`.

**What remains.** A copy with every origin at the backup's address, and one of their disks or a clone of it, looks just like a restore in place. That takes a network of its own that reaches the same bucket, or an original whose origins have all moved.

| Option, by reading | Why not |
|---|---|
| Never claim without `--take-bucket` | After every ordinary restore, deleted matches would keep their video in the bucket for good. |
| The running cluster leaves a sign of life in the bucket | It costs a write every few seconds for ever. An original that is down for the drill, or runs 0.6.0, leaves none. |

**Test.** `test_a_former_address_is_taken_only_if_an_origin_moves_too` and `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt`. `ScriptedBackup.KnownIssueACloneUnderTheSameAddressesLeavesTheBucketAlone` is expected to fail.
