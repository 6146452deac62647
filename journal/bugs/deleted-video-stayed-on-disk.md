# A deleted match's video stayed on the disks

The model that followed up leads froze an origin during a deletion, and found whole pages left.

The origin woke and archived the last page, after the others had deleted once and for all. A discarded page is now refused, and deletion comes round again, at once after a late write.

The test is `ArchiveFaults.AnOriginThatWakesAfterADeletionLeavesNoVideo`.
