# After a restore, two matches shared a folder in the bucket

The model that followed up leads restored an old backup, and made and deleted a trial match. All of a later match's video went.

A folder was named by the match's id, which a restore gives out again. A new match's folder also has a random part. Matches from 0.6.0 keep their folders.

The test is `ArchiveFaults.AMatchWithAnIdThatARestoreGaveOutAgainHasAFolderOfItsOwn`.
