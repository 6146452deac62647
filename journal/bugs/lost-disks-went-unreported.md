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

**Lost preferences** were at first still read as never made, since nothing said when a session had joined. Its id now holds the map's epoch in place of
32 of its 96 random bits, and replicas send the shard's mark with each answer. A session from before the mark gets no lease, and reads get 503, until
it makes a change. That change gets a version above any that can have been lost. So the shard's viewers get plain video until they choose or join
again, and so do those who joined in the second or two before the map recorded the loss. Ending those sessions would have stopped their video.

**A match that began just after the loss** got 503 for good, because edges were healthy a second or two before the origins had listed the matches that
had begun. An edge is now healthy only once the map records its shards' marks. Dating the mark instead would have rested on clocks agreeing to
well under that second.

**Left.** A disk that is rolled back [needs a witness](rolled-back-disks-looked-intact.md). A session that joined under 0.4.0 is never doubted.

**Tests.** `Accounts.WhenMostDisksAreLostBeforeAnythingWasCountedEveryNodeSaysSo`, `Accounts.PreferencesThatMayHaveBeenLost…` and
`Accounts.AMatchThatBeginsOnceEveryEdgeIsReady…`. The seeded simulations fail on a false alarm.
