# A restore undid later revocations and erasures

**Found by** the tester that followed leads, a model.

**How it showed.** A member was revoked and erased after a backup. After the restore her join got 201, and her session was known as hers.
`restore` said nothing. `recover empty` lost every revocation likewise.

**Cause.** Both facts lived only in the store that a restore sets aside.

**Fix for erasures.** A restored store refuses every earlier session URL, so nothing needs to know whose those sessions were. `restore` now
takes them out of every member's record. That needs no record of who was erased. To keep the limit on sessions, a member who had any earns
nothing before the backup's next segment.

**Fix for revocations.** Every node saves the list in its data folder, and reads the lists that it has set aside. Each entry has the time of its
last change, since epochs of different stores cannot be compared. The origins put any newer entry back into the map, so one surviving disk is
enough, after a restore, a new store or an etcd that went back. `revoke` also copies the list to the operator's folder, and `restore` takes that
copy. If a host has no list, `restore` says so.

**Cost.** One more small file at each node, written when the list changes. Where only an edge has an entry, the others learn it from the next map,
a second or two after that edge is heard.

**Options, by reading.**
- A list of erasures that outlives a restore would keep each erased member's hash for good, and still fail once every disk is gone.
- A counter for each member orders entries without a clock. But an edge that returned late could then undo a request made in the new store.
- Repeating the operator's commands from a log would put members' `sub` in that log, and miss whatever was sent to the routes.

**Tests.** `later_revocations.*` and `Revocations.AnOlderListUndoesNothing…`.
