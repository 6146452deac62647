# With the archive on its own disk, a restore left no origin that could start

**Found by** the model that tested backups.

**How it showed.** `restore` failed with "Device or resource busy", and so did every later start. If `archive-1` was a link, the archive silently moved to the data disk.

**Cause.** Setting a store's data aside renamed every entry of the data folder, and a mount point cannot be renamed. `recover empty` did the same.

**Fix.** A mount point or a link to a folder stays in place, and sets its files aside within itself. A restore writes its share straight to that disk. Files that were set aside before the disk was mounted are copied to it, which also frees an origin that 0.6.0 left stuck.

**Test.** `data_folder.a_volume_stays_in_place_and_keeps_each_stores_files_on_its_own_disk`, and the test after it.
