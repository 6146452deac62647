# `remove` gave up a machine that had the last copy of a shard

**Found by** an operator tester, a model.

**How it showed.** One edge was down during a backup, and another was retired later. After a restore on the hosts that were left,
`remove` took the retired one, as the manual said. Totals then got 503 for good, though the backup held a majority of every shard.

**Cause.** The origins counted every machine that they heard towards the majority, even one with an empty folder that had not recovered.
A shard of five made the same mistake without `remove`: it left out a silent replica even if two of the others were empty.

**Fix.** Edges report the shards of which they have their copy. `remove` is refused unless those of the last 5 s meet every majority.
A shard of five waits on the same condition. The manual says to restore the retired machine too. If its data is gone, an empty start
still reports the loss and lets it be removed.

**Options.** A check in `restore` cannot know which other hosts will be restored, and misses a replaced disk. Counting only recovered replicas
would refuse after every power loss, which is when `remove` is needed. Neither was built.

**Cost.** Giving up on such a machine takes a host to start it on. A recovering edge reports every 300 ms.

**Tests.** `ShardRepair.AMachineThatMayHaveTheLastCopyIsWaitedForAndNotRemoved` and `…AMachineWhoseDataIsGoneCanBeRemovedAfterAnEmptyStart`.
