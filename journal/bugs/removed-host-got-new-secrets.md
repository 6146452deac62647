# `rotate` wrote the new secrets for a removed host

**Found by** reading. **How it showed.** After a break-in the manual says to remove the machine, rotate, and copy each host's keys to it.
`hosts/HOST/keys` of the removed host then held the new secrets.

**Cause.** The folders are made from the settings, which must keep removed nodes.

**Fix.** `remove` and `rotate` copy the names of removed nodes from the map to `removed-nodes`. No command writes keys for a host that has no other node.

A tester of this fix, a model, found that `keys` then skipped, in silence, a machine that a restore brings back. It cannot know whether that host is safe, so it
and the manual now say how to release it.

**Test.** `Keys.ARemovedMachinesHostIsGivenNoNewSecret`.
