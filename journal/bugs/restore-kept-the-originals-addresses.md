# A drill on former hosts reached into the running cluster

**Found by** the tester of the operator's tools, a model.

**How it showed.** A cluster had moved, and a backup of it was tried out on the old machines. The copy's origins used the running cluster's etcd, whose edges changed store up to 16 times in 45 s. With only one origin's old machine in the drill, deleting a match there emptied the running cluster's bucket.

**Cause.** A node ignores a former address in its settings, since those may be stale. `restore` used the same rule, so the copy's map kept the running cluster's addresses. That also made it seem that an origin had kept its address. And any node's old data on the host counted as that origin's.

**Fix.** A restore that moves any origin takes every address from the settings. A host claims the bucket only if one of its own origins has both its old data and the address that the backup gives it.

**Wrong at first.** Every restore took the settings' addresses. The tester of the fix, a model, moved an edge as the manual says, which leaves the origins' settings as they were. A restore in place then moved it back.

**What remains.** A backup from before an origin moved, restored on that origin's old machine with its old data, looks just like a restore in place.

**Test.** `test_a_former_address_is_taken_only_if_an_origin_moves_too` and `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt`.
