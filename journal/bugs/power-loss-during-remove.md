# A power loss during `remove` left etcd's members waiting for each other

**Found by** the model that tested regions.

**How it showed.** All four hosts came back with their disks, and nothing was published in 75 s.

**Cause.** After a reboot only a bare quorum starts, counted from the saved map. That had three voters, while etcd's logs still had four. `add` had the same moment.

**Fix.** A member that has run for 5 s without a quorum is asked which voters its log names, and the usual rules then choose among those. Storing "leaving" and "gone" in the map would still have been a second copy of what the logs say, and could be ahead of them. Letting any member start after a time would have let a stale log vote.

**Test.** `etcd_startup.a_quorum_of_the_logs_voters_starts_after_a_power_loss_at_each_step_of_a_change`.
