# One bad file stopped a partial restore

The model that tested backups changed one byte of one segment, and `restore --partial` restored nothing.

The manifest was checked whole, whatever the option. With `--partial`, only the store's keys must be intact. Damaged video is left out, and so is a damaged ledger if most replicas remain.

The test is `ScriptedBackup.APartialRestoreDoesWithoutDamagedFiles`.
