# With two edges, `delivered` was short and did not say so

**Found by** the model that followed up other testers' leads. An edge was cut off, sent three segments, and came back with an empty disk. The count was 0, and called complete.

**Cause.** One of two replicas is a read quorum, so only the lost disk had the mark.

**Fix.** Such a replica, when it recovers without its disk, marks the deliveries of its shard's matches as incomplete. Final bills do not change. Giving no lease until the other replica has the mark would have turned overlays plain whenever one of two edges was down.

**Test.** `deliveries.are_incomplete_once_one_of_two_replicas_has_lost_its_disk`.
