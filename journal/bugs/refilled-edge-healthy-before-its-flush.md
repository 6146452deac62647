# An edge was healthy before its disk held what it had recovered

**Found by** a tester of the session store's fixes, a model.

**How it showed.** An edge was started on an empty disk. As soon as it was healthy, power failed and another disk was lost. All 24 shards
were reported lost, though nothing was, and the totals got 503 for good. The simulation then showed the worse case: with a disk that
had been rolled back, the same story lost a confirmed impression and reported nothing.

**Cause.** Health waited for the fetch from the other replicas, and not for its flush, nor for the flush that clears the disk's note that it is empty.

**Fix.** Health, and a replica's part in a handover, wait for both. A backup copies only healthy edges, so no copy has that note either.
A replica still votes as soon as it has fetched.

**Wrong at first.** Every restarted edge with a full disk stayed unhealthy, which `Acknowledgement.ARestartedReplicaFlushes…` refused. A failing disk is
a fault that `status` shows, so it now keeps an edge unhealthy only if the disk is also emptied.

**Cost.** A start takes one or two more flushes.

**Tests.** `LostDisks.AnEmptiedEdgeCanBeReliedOnAsSoonAsItIsReady` and `LostDisks.ARolledBackEdge…`.
