# A replica that missed a shard's founding was taken for a lost disk

**Found by** a model, running 4,000 more seeds of `Simulation.*`: 11365 and 11567 failed.

**How it showed.** A machine was down or cut off while another was added. Before it had caught up, a second replica of a new shard lost its disk. The origins
reported a loss, though the third had everything, and the totals got 503 for good.

**Cause.** A founding or a handover goes on with a majority. A replica that comes later has no entry for the shard, just as if its disk had been emptied.

**Fix.** The map lists such a replica as a *learner*, as in Raft. It has no vote until the origins hear that it has its copy, so its empty disk hides no write.

**Options, by reading.** Listing it and letting it vote would turn this false alarm into a silent loss, if it voted and was emptied before the list changed.
Leaving it out of the shard would keep the shard short, and `undrain` waiting, for as long as one disk is full.

**Wrong at first.** A learner was promoted once it did not call its disk emptied, which a slow or full disk had yet to store. Seeds 11365 and 13325 showed that.

**Cost.** A replica that was left behind needs the origins, and one more map, before it votes.

**Test.** `LostDisksAndOldMaps.AReplicaThatMissedAShardsFoundingIsNotTakenForALostDisk`.
