# `rotate` wrote the new secrets for a removed host

**Found by** reading. **How it showed.** After a break-in the manual says to remove the machine, rotate, and copy each host's keys to it.
`hosts/HOST/keys` of the removed host then held the new secrets.

**Cause.** The folders are made from the settings, which must keep removed nodes.

**Fix.** `remove` and `rotate` copy the names of removed nodes from the map to `removed-nodes`. No command writes keys for a host that has no other node.

A tester of this fix, a model, found that `keys` then skipped, in silence, a machine that a restore brings back. It cannot know whether that host is safe, so it
names the host and says how to release it. That tester's script then showed that the machine got no keys on a new host either. The list now has each machine with
its host, since it is the host that may have been broken into.

Another tester, a model, restored a backup from before the removal. The next `rotate` copied that map's empty list over the file, and gave the host
the new `session_key`. Commands now only add to the list.

**Test.** `Keys.ARemovedMachinesHostIsGivenNoNewSecret` and `Init.KeysLeavesOutARemovedMachinesHost…`.
