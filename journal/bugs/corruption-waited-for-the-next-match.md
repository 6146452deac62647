# Corruption that a backup found was not mended until the next match

**Found by** an operator tester, a model.

**How it showed.** Between matches, two edges of three each had one wrong bit. `backup` failed and named both, but `status` stayed green. The first writes
of the next match made both replace their files, so that match's totals got 503 as having lost most copies. With two edges and one wrong bit, no backup could be made.

**Cause.** A copy only noted the damage, for the owner's next read or write to report. An idle edge makes none.

**Fix.** The copy replaces the file as any other operation does, and tells the data's owner. The edge then refills itself and is unhealthy meanwhile. A copy that fails for want of room
still harms no replica.

**Options, by reading.** A read after each failed copy would have done too, but would have kept two ways to report one thing.

**Tests.** `LostDisks.CorruptionThatABackupFinds…` and `SqliteDisk.NoCopyHasAnAlteredValue…`.
