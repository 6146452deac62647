# The archive did not notice missing or emptied files

The model that tested regions emptied each running origin's archive in turn, and the one that followed up leads cut files to no bytes. The count of missing pages stayed at 0 until the last copy was gone.

A page was checked once, and only for names. Every page is now listed and read back again and again, and one that is found short puts all in doubt.

The tests are `ArchiveFaults.FilesThatGoOrRotUnderARunningOriginComeBackUnasked` and `ArchiveFaults.WheneverNoPageIsMissingEveryCopyIsIntact`.
