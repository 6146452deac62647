# A restored copy deleted the running cluster's video

The model that tested keys tried a backup out on other hosts, and deleted a match there. The original lost its replay.

Both clusters had the same names for objects. A restore that moves every origin now marks its matches' folders as shared, and nothing is deleted from those. `--take-bucket` says that the first cluster is gone.

Addresses alone proved too little. A copy in another network can have the same ones, and the model that tested drills showed that a removed origin keeps its old address in the settings. So the host must now also have the data of the store that was backed up, and removed origins do not count. The cost is that a restore onto empty disks needs `--take-bucket`. A clone of the original's disks, under its addresses, still cannot be told from the original.

The tests are `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt` and `ArchiveFaults.ACopyOfAClusterDeletesNothingFromAFolderThatItShares`.
