# With full disks, each page was uploaded twice

The model that tested copies counted 440 uploads for 204 objects. No release had this bug.

Origins took turns a second apart, which suits disks but not uploads. Those now have their own turns.

The test is `ArchiveFaults.FullDisksSendPagesStraightToTheBucket`.
