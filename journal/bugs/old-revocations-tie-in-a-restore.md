# Restoring a backup of 0.4.0 undid that release's later revocations

**Found by** a tester of the session store's fixes, a model.

**How it showed.** On 0.4.0, a member was revoked after a backup, and another was let back in. After an upgrade and a restore, the first
got 201 and the second 403, though `restore` said that revocations stay in force.

**Cause.** Entries are merged by the time of their last change. Release 0.4.0 wrote none, so the backup won every tie.

**Fix.** An entry with no time is dated by its epoch, which is below any time of day. Merging writes that date down before it changes the epoch.
This cannot order two changes that 0.4.0 made in different stores, either side of a restore of its own.

**Options, by reading.** If the first new origin dated such entries by its clock, those of a restored backup would beat every real later change.

**Test.** `Revocations.UndatedOnesKeepTheirOrderFromListToList`.
