# An unusable key lost a replay while the status was green

The model that played a match day saved the bucket's key with a byte order mark. Nothing was archived, and `touchline status` exited with 0.

The file was passed on unread, and the status knew nothing of the archive. The key is now read as other text files are, and a wrong form is refused by the file's name. Each origin tries the bucket from its start, and lists a failure under `problems`. The video stays on the disks meanwhile.

The tests are `ScriptedBucket.AKeyIsUnderstoodOrItsFileIsNamed` and `ArchiveFaults.NoVideoIsLostToABucketThatIsDownSlowOrFickle`.
