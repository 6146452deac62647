# The wait for a lease left no time for the burst

**Found by** the tester of recorded runs on full links, a model. 0.6.0 has it too.

**How it showed.** A site was cut off from the other sites, with its links 61% full. Most of its viewers got two or three segments 3.7 to 5.9 s after the upload.

**Cause.** An edge waits 400 ms for a lease, and added its own delay to that, since a slow loop also delays the replicas' answers. Here the delay was the 1.27 s that the link needs for a burst, which holds up no replica. The burst began only after both.

**Fix.** The wait grows by the edge's delay only if its processor is the cause, and otherwise by the network's queue. The age at which a segment goes without its lease now leaves time to carry all that wait.

| In a simulation of four cuts | Late segments |
|---|---|
| Before | 84 |
| Only the earlier deadline | 84 |
| Only the shorter wait | 6 |
| Both, with no time kept for a redirect | 3 |
| Both | 0 |

On real processes the slowest segment of four cuts then took 1.9 s. The cost is that a full edge whose replicas are slow goes plain sooner.

**Test.** `unreachable_replicas.leave_time_for_a_burst_that_fills_most_of_the_link`.
