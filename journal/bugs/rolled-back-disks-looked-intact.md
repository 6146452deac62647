# A rollback of most of a shard's disks went unnoticed

**Found by** the model that fixed [unreported losses](lost-disks-went-unreported.md), by reading.

**How it showed.** In a simulation, three replicas of five confirmed a change and a receipt while the others were down, and then came back on older disks. The old choice was served again, the totals lacked the receipt, and nothing was reported.

**Cause.** Nothing on a disk can say that it is old. The origins noticed only a count that fell.

**Fix.** Each commit raises a stamp on the disk. Edges report it, and the origins remember the highest. An edge that starts with a lower one treats its shards as emptied, so the existing report of a loss follows.

| Witness | Verdict |
|---|---|
| The shard's other replicas | A loss needs them to have been down or cut off, so they know of nothing newer. Not built. |
| The origins, before each confirmation | Every receipt would wait for them, and none could be confirmed while they were down. Not built. |
| The origins, in etcd | A restore brings back older ledgers on purpose, and would have to clear the stamps. Not built. |
| The origins, in memory | Chosen at first. A power loss made them forget, and that is just when disks are restored. |
| **The origins, on their own disks** | Chosen. A restore sets [that file](../witnesses.md) aside with the rest of the old store. |

**Cost.** When most of a shard's replicas start together, they wait up to 3 s for an origin. A rollback of most disks voids the totals that are not final, even if another replica had everything.

**Open.** A rollback by less than one report looks exactly like a loss of power before those writes, to every node. So does one of writes that no origin could hear of. Only a witness that is asked before each confirmation could tell them apart, and its disk could go back too. `LostDisks.KnownIssueARollbackThatNoOriginCouldWitnessGoesUnnoticed` is expected to fail.

**Tests.** `LostDisks.ARollbackOfMostDisksIsReportedThoughNothingHadBeenCounted`, and `etcd_recovery.an_edges_disk_that_goes_back_during_a_power_loss_is_reported`.
