# Kept segments got 410 after a restore

The model that tested backups restored one that was made with `--no-archive`. Thirty listed segments got 410.

A request below the archive's first page was refused before the live store was asked. It is now refused only if it is below both.

The test is `ArchiveFaults.AnArchiveThatBeginsAgainDeletesNothingOfTheFirst`.
