# An origin that ran through `follow-survivor` hid the loss from the witnesses

**Found by** the tester of [the witnesses](../witnesses.md), a model, before they were released.

**How it showed.** One origin machine was cut off while a segment was confirmed, and the other two then lost their disks. After the recovery a second segment of that number got 201, and nothing was reported.

**Cause.** Only an origin's start marked a new history. The design assumed that an origin which kept running would see etcd's revision fall, but this one had never seen it rise. Its first write took the lost revision.

**Fix.** An origin writes a new start whenever etcd has not answered it for as long as a call may take. Every recovery takes longer than that.

**Cost.** After an outage of over 2 s, or more across regions, each origin's first write takes one more round trip to etcd.

**Test.** `etcd_recovery.an_origin_that_runs_through_an_outage_writes_a_new_start`.
