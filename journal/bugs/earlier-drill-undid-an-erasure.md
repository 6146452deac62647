# A restore on the hosts of an earlier drill undid an erasure

**Found by** the tester of the operator's tools, a model.

**How it showed.** Standby hosts had once restored an old backup with the operator's list of revocations. A later backup was restored there with no list. The command said that revocations stayed in force, and an erased member was named again.

**Cause.** A restore erases everybody, and a host with a whole list lifts that. Both entries were dated by a count, so the drill's lifting was as new as any later one, and its list passed for whole.

**Fix.** A backup's manifest now says when it was finished. The erasure is dated by that time and the attempt, so only a lifting by the same restore, or by that of a later backup, outranks it. A backup of an earlier release has no such time, and is dated by the attempt alone.

**Wrong at first.** The tester of the fix, a model, restored a later backup with no list, and then an earlier one with the operator's. The first erasure outranked the lifting, so no member was named. A lifting is now dated after any erasure in the host's list.

**What remains.** The erasure is still undone if the drill used a later backup, or if an earlier release made both. Dating it by the host's clock would not do, since every host must write the same map. Give `--revocations`, or empty the drill's disks.
`later_erasures.known_issue_the_list_of_a_drill_with_a_later_backup_passes_for_whole` is expected to fail.

**Test.** `later_erasures.the_list_of_an_earlier_drill_brings_back_no_member`.
