# Once the list of revocations had been full, a restore undid later ones

**Found by** a tester of large sizes, a model.

**How it showed.** 5,000 members were revoked at a backup. Three were then let back in, and three others revoked. After the restore the
second three got 201 and the first three 403, though `restore` said that revocations stay in force. An etcd that goes back in time uses the same merge.

**Cause.** One limit served three purposes. In a full list a new revocation overwrote a lifted entry, so nothing said any longer that its
member had been let back in. The nodes' saved lists had the same limit, and so forgot it too. And the merge dropped in silence whatever did not fit.

**Fix.** A merge now takes the later entry of each member, and never drops one. So it can be done in any order and in pieces, and knows
nothing of the map. Each node's saved list, and the operator's, keeps every member that was ever named, at about 20 bytes each.

Only the map has limits: an operator can put 5,000 in force, and the map keeps 5,000 lifted entries beside them. A restore may bring more than
5,000 into force. If a returning node reports a revocation whose lifted entry has left the map, the origin puts that entry back, and the node learns it.
A new entry is dated after every entry in the map, so it also beats a dropped one when there is no cluster time.

**Options, by reading.**
- Keep the date of the newest forgotten entry, and drop older entries that the later list lacks. A list also lacks what it has never heard of, such as a
  revocation that only an absent node has. That member would be let in. It also needs whole lists, and edges report 500 entries at a time.
- Keep every lifted entry in the map. It would pass etcd's 1.5 MiB at about 60,000 members, and then no map could be stored.
- Only let the merge pass the limit. Nobody would be let in, but those who had been let back in would be shut out again.

**Cost.** The map's list can be twice as long as before, about 240 KB.

**What remains.** An origin that was away for 5,000 lifts can put an old revocation back, until another origin's next step, half a second later.
That lets nobody in. A restore [works out the entries that 0.5.0 forgot](old-full-list-shut-members-out-again.md).

**Tests.** `Revocations.ARestoreKeepsWhatChangedInAFullList`, `…AMergeDropsNoneForLackOfRoom` and `…ALiftedEntryThatTheMapHasDropped…`.
