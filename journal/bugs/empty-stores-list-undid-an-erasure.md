# A restore undid an erasure if the new hosts had been started first

**Found by** the model that tested drills.

**How it showed.** New machines founded an empty store before they were restored. An erased session then named its member again, and `restore` gave no warning.

**Cause.** The empty list of that store was taken for one that went back to the backup.

**Fix.** A host's list counts only if the host has data of the store that was backed up, or the list has been through a restore.

[One rule has since replaced this mend](earlier-drill-undid-an-erasure.md).

**Test.** `later_erasures.no_earlier_restore_on_a_host_changes_what_the_next_one_finds`.
