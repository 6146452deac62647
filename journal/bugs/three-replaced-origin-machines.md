# Three replaced origin machines look like a first start

This bug is open. **Found by** a model, by reading; a test now shows it.

**How it shows.** All three origin machines start with new disks while the edges still have theirs. The origins found a new store without
being told to, and the edges set their data aside. Nothing is deleted, but every match is gone from view with no question asked.

**Cause.** Only a file beside each etcd member's folder tells a lost disk from a new one, and a replaced machine lacks that too.

**Options,** neither built.

| Option | Trouble |
|---|---|
| Origins ask the edges before they found a store | A first start must not wait for the edges, so this only narrows the window |
| Edges leave their store only for one that was founded on an operator's word | The manual's way to begin afresh on an existing etcd is an origin with an empty folder, which looks the same. It needs a new command. |

**Test.** `etcd_recovery.known_issue_three_replaced_machines_found_no_store_unasked` is expected to fail.
