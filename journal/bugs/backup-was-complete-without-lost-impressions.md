# A backup was "complete" while the status listed lost impressions

**Found by** a model that tested restores.

**How it showed.** Every edge lost its disk, and with it 15 confirmed impressions. The next backup exited with 0, so a nightly job could have discarded the only one that had them.

**Cause.** The command reported only what it had failed to copy.

**Fix.** It reads the status when it has finished. If that lists a loss, or no origin gives it, the command keeps the backup, says so, and exits with 1.

**Test.** `backups.impressions_are_reported_lost_if_the_edges_were_left_out_of_a_restore` ends with such a backup.
