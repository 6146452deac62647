# A rollback to disks from before the upgrade is not reported

**Open.** Found by the tester of the fixes to storage and restores, a model. 0.6.0 notices no such rollback at all.

**How it showed.** The edges' disks were copied under 0.6.0. After the upgrade a choice was confirmed, and then all the edges got those copies back. The choice was gone, and the status listed no loss.
Impressions that the origins had already counted were still missed, and reported.

**Cause.** A disk of 0.6.0 has no stamp, so `ledger_stamp::compare` raises no alarm for it. An edge that has really run 0.6.0 again has the same row, and [an alarm there voided a bill](second-upgrade-raised-a-false-rollback.md).

**What could mend it.** The origins could say whether they saw the stamp after the floor of features had risen, since no edge can go back from then on. That was not built: two changes to stamps had just raised false alarms,
which are worse than this silence, and a third could not have been tested as well.

**Test.** `LedgerStamp.KnownIssueARollbackToADiskFromBeforeTheUpgradeIsNoticed` is expected to fail.
