# A recovered disk still said that it was emptied

**Seen** in seed 109 of `Simulation.NoSeedBreaksAPromise`, once rounds had other timings: with two replicas, the origins reported a loss although only one disk was bad at a time.

**Cause.** Damage marks each shard as emptied on the disk. If memory held everything, the running process knows better. A replica that recovered while its log still had the gap was therefore counted as ready at once, and so never erased the mark.
After a later restart it passed for an empty disk, and damage to the other replica then looked like the loss of both.

**Fix.** `shard_replica::flush_recovery` goes on until the disk no longer has the mark, whether or not the replica is ready.
