# A restore brought back an erased member's profiles

**Found by** the model that tested rights.

**How it showed.** After a backup, an erasure and a restore, `touchline viewer` listed the member's session again.

**Cause.** A restore cleared members' lists of sessions. Since 0.6.0 each session has also named its member.

**Fix.** A restore applies [the lasting list of erasures](../lasting-decisions.md) to each ledger. If no host has a list, no restored session names its member.

**Test.** `backups.forget_only_the_members_who_were_erased_since_unless_there_is_no_list`.
