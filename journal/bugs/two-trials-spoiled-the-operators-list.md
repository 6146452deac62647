# Trying two backups spoiled the operator's list

**Found by** the model that tested the fixes to restores. One of those fixes had brought it in, and no release has it.

**How it showed.** After a loss of every disk and list, the newest backup was restored, a member was revoked, and then an older backup was restored instead. Much later, a restore of that cluster ignored `--revocations`, and nobody could join.

**Cause.** The list recorded once how much its first store had lost, as an epoch. The next store's epochs were lower, so the list seemed to lack something for good.

**Fix.** Each update copies all that the running store has, so it also lowers the mark to that store's. `restore` now says why a list that it was given does not count.

**Test.** `backups.a_list_that_was_begun_after_another_stores_loss_is_whole_for_the_store_that_has_filled_it`.
