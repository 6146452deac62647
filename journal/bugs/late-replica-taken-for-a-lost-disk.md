# A replica that missed a shard's founding is taken for a lost disk

Open. **Found by** a model, running 4,000 more seeds of `Simulation.*`: 11365 and 11567 failed.

**How it shows.** A machine is down or cut off while another is added. Before it has caught up, a second replica of a new shard loses its disk. The origins
report a loss, though the third has everything, and the totals get 503 for good. That is two faults at once.

**Cause.** A founding or a handover goes on with a majority. A replica that comes later has no entry for the shard, just as if its disk had been emptied, so it cannot vouch for having stored nothing.

**Test.** The expected failure is `LostDisksAndOldMaps.KnownIssue…`.
