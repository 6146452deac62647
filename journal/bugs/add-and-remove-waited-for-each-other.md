# After a region was lost during a replacement, `add` and `remove` waited for each other

**Found by** the model that tested the fixes for hosts.

**How it showed.** A region was lost with its origin and the standby. The operator removed the first and added a new origin. Both `add` and the standby's `remove` then timed out, however often they were run.

**Cause.** etcd takes one learner at a time, so the new member waited for the lost standby to go. `remove` waited for every running origin to be healthy, the new one included.

**Fix.** `remove` waits for the others beforehand only if the machine's origin or etcd member still answers. A machine that is wholly lost is in no majority.

**Test.** `three_regions.a_lost_standby_is_removed_while_its_successor_waits_to_join`.
