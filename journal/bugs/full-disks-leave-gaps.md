# Full disks leave gaps in a replay (open)

The model that built the archive filled every origin's disk for 400 segments, and 96 of them got 410.

If most disks are nearly full and no bucket takes a page, its segments wait in the live store for only five more minutes. To keep them would fill the disks, and stop the live match. A bucket's outage alone no longer does this.

`ArchiveFaults.KnownIssueVideoOutlastsFullDisksWithNoBucket` shows it.
