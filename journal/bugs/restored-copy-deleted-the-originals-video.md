# A restored copy deleted the running cluster's video

The model that tested keys tried a backup out on other hosts, and deleted a match there. The original lost its replay.

Both clusters had the same names for objects. A restore that moves every origin now marks its matches' folders as shared, and nothing is deleted from those. `--take-bucket` says that the first cluster is gone.

The tests are `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt` and `ArchiveFaults.ACopyOfAClusterDeletesNothingFromAFolderThatItShares`.
