# A restore on the hosts of an earlier drill undid an erasure

**Found by** the tester of the operator's tools, a model.

**How it showed.** Standby hosts had once restored an old backup with the operator's list of revocations. A later backup was restored there with no list. The command said that revocations stayed in force, and an erased member was named again.

**Cause.** A restore erases everybody, and a host with a whole list lifts that. Both entries were dated by a count, so the drill's lifting was as new as any later one, and its list passed for whole.

**Fix.** A backup's manifest now says when it was finished. The erasure is dated by that time and the attempt, so only a lifting by the same restore, or by that of a later backup, outranks it. A backup of an earlier release has no such time, and is dated by the attempt alone.

**Test.** `later_erasures.the_list_of_an_earlier_drill_brings_back_no_member`.
