# Two `restart`s stopped two origins, and two `restore`s lost files

**Found by** an operator tester, a model.

**How it showed.** A second `restart` found every origin healthy while the first was still reaching its host, and stopped another. A
`restore` that was repeated while the first still ran could leave data with files missing, which a third run then took for whole.

**Cause.** Neither took a lock. Two restores fill the same draft folder.

**Fix.** `restart` holds `restart.lock` in the operator's folder, and `restore` holds each data folder. A second is refused.

A `restart` on another machine has another folder, so it also takes a lease: one value in etcd, which it writes each second by compare-and-set.
A second command watches that value. It is refused if the value changes, and takes over if it stands still for 30 s by its own clock. The holder
writes it once more just before each node, so one that was paused and replaced stops there. A rerun from the same folder takes over at once,
since the file lock proves that the first has gone.

**Mistakes in the lease,** which an operator tester, a model, suspected. We ran the first two, and found the third by reading.
- It was confirmed before a node was stopped, but not before a drain. A command that had been paused and replaced left an edge drained. It now confirms before both.
- Against hosts that stayed at 0.4.0, `restart` restarted every origin and then stopped at a 404 for `drain-for-restart`. It now falls back on `drain`. Our first
  try passed against a stand-in, but real origins refused its undrain, which followed an older map than the drain.
- During an upgrade, a 404 from one old origin counted as a confirmation, though another kept the lease. The others are now asked.

Of two commands that began together against 0.4.0, one was refused after the first host, and the other finished. Viewers waited at most 2.1 s for a segment.

**Limits.** Origins of 0.4.0 keep no lease, so an upgrade has none until it has restarted one. Nothing can recall a `--with` command that has begun.

**Options, by reading.** A check at the origins cannot see an `ssh` that is still on its way. A lease with an expiry time would depend on cluster
time, which can step. In the cluster map, each renewal would be sent to every edge.

**Tests.** `Restart.*`, `waiting.a_second_restart_*`, `waiting.a_restart_that_was_killed_hands_over…` and
`waiting.a_restore_leaves_alone_a_data_folder_that_another_is_writing`.
