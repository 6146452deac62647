# A restore deleted video from the bucket

The model that tested backups restored one that was made with `--no-archive`. The origins deleted 200 of the bucket's 340 objects.

The new archive began at a late page, and all before an archive's first page counted as trimmed. The head now records where its archive began, and only the match's deletion deletes below that.

The test is `ArchiveFaults.AnArchiveThatBeginsAgainDeletesNothingOfTheFirst`.
