# After one restore with no list, every later restore forgot every member

The model that tested screens restored a cluster on empty disks, let a new member watch, took a backup, and restored that with every disk intact. The new session named no member, though nobody had been erased.

A restore erases everybody up to its backup's epoch, and a host that has a list lifts that. One entry served every restore. If the backup already had it, it could not be lifted without undoing the earlier
erasure, yet its epoch had moved on to cover every session.

A restore now copies the earlier erasure, with its epoch, to an entry of its own, and lifts the new one as usual. Keeping the old epoch only where there is a list would not do, since every host must write the same store.
The cost is one more entry in the list.

[One rule has since replaced this mend](earlier-drill-undid-an-erasure.md). The test is `later_erasures.a_restore_with_a_list_forgets_only_whom_an_earlier_one_with_none_forgot`.
