# A shard lost most of its disks, and the totals said 0 of 5 with nothing reported

**Found by** the leads tester, a model, starting from a known gap.

**How it showed.** Five impressions were confirmed while one of three replicas was down. The other two then lost their disks. All
nodes became healthy, the totals were 200 with a fresh date and a total of 0, and `lost` was empty.

**Cause.** A replica counted once it had heard from everyone, whatever they held. The origins noticed a loss only when a count fell
below one that they had seen.

**Fix.** A disk that has no entry for a shard which is past its founding notes that it was emptied, and says so until it has
recovered and flushed. A replica that recovers from too few intact disks to meet every majority stores a mark in the shard. The origins
take no row of that shard until the map reports a loss, of at least 0, for every match that has begun and is not final. The mark is a
map's epoch, so an old one is never taken for a new loss.

**Cost.** Such a match has no final totals even if the surviving disk had everything, since nothing can show that it had.

**Options.** Noting on each disk that it has counted cannot tell a first start from a loss: one replica always counts before the others.
The check that a mark is new cannot use a counter, which starts again when every disk goes.

**Wrong at first.** The report withdrew the totals before they were compared with the saved floor, so after a restart of the origins the
figure stayed at 0. `the_bill.is_not_shown_too_low_when_the_origins_restart_too` caught that.

**Left.** A lost preference change is still read as never made. A session's URL does not say when it joined, so doubting the earlier
sessions would give plain video to every later one in the shard too. A disk that is rolled back looks intact.

**Tests.** `Accounts.WhenMostDisksAreLostBeforeAnythingWasCountedEveryNodeSaysSo`. The seeded simulations fail on a false alarm.
