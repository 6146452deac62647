# A restore on the hosts of an earlier drill undid an erasure

**Found by** the tester of the operator's tools, a model, and twice more by the model that tested the fixes.

**How it showed.** Standby hosts had once restored a backup with the operator's list of revocations. Another backup was restored there with no list. The command said that revocations stayed in force, and an erased member was named again.

**Cause.** A restore hides every member, and a host with a whole list lifts that. Both steps were entries in the list of revocations. But entries are made to outlive stores, and the later one wins. So each restore's
answer leaked into every other restore on the same disks, and only its date decided what it did there.

**Wrong at first.** Three rules for the dates were built, and each broke a neighbour.

| The entries were dated by | What went wrong |
|---|---|
| A count | A drill's lifting was as new as any later one. |
| The backup's time and the attempt | A restore of a later backup with no list outranked one of an earlier backup with the list, so nobody was named. |
| The same, with a lifting after any hiding | A drill of a later backup passed for a whole list, and so did any drill if 0.6.0 had made the backups. |

No order can be right, since the two restores are not one history.

**Fix.** What a restore finds out belongs to the store that it makes, and is no entry. The restored map has `doubted_before_epoch`, which hides the members of all earlier sessions. A host's *verdict* is an empty file in
that store's folder, which its nodes report with their lists, and the origins then clear the field. Only two things give a verdict: the list that the backed-up store itself left with a node, and the operator's.
Every other list just adds its entries. The dates, the two special entries and the backup's time are gone.

Three lists look like those two and are not, so they give no verdict either:
- That of a node which the backup shows as removed, or as having left this address.
- A copy of the operator's list that lies beside a host's settings. It counts once `--revocations` names it.
- An operator's list that was begun after a later restore had done without one. It records the map's hidden epochs when it is begun.

**Cost.** A cluster that was restored on new hosts needs `--revocations` again if the same backup is restored there once more, since that looks just like a drill. The map, the edges' reports and the operator's list have new fields, which 0.6.0 ignores.

**What remains.** A node that stopped before an erasure cannot know of it. If its disk is the only one left, only the operator's list keeps that erasure.

**Tests.** `later_erasures.no_earlier_restore_on_a_host_changes_what_the_next_one_finds` plays each kind of drill before each kind of restore. `later_revocations.that_no_list_has_keep_every_member_out_though_a_drill_had_one` uses real processes.
