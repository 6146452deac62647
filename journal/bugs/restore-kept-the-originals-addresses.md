# A drill on former hosts reached into the running cluster

**Found by** the tester of the operator's tools, a model.

**How it showed.** A cluster had moved, and a backup of it was tried out on the old machines. The copy's origins used the running cluster's etcd, whose edges changed store up to 16 times in 45 s. With only one origin's old machine in the drill, deleting a match there emptied the running cluster's bucket.

**Cause.** A node ignores a former address in its settings, since those may be stale. `restore` used the same rule, so the copy's map kept the running cluster's addresses. That also made it seem that an origin had kept its address. And any node's old data on the host counted as that origin's.

**Fix.** A restore takes every address from the settings. A host claims the bucket only if one of its own origins has both its old data and the address that the backup gives it.

**What remains.** A backup from before an origin moved, restored on that origin's old machine with its old data, looks just like a restore in place.

**Test.** `test_a_node_is_where_the_settings_say_although_it_has_been_there_before` and `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt`.
