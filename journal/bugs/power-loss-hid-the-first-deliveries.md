# A loss of power could hide an edge's first deliveries

**Found by** the model that added [the delivery mark](delivered-falls-short.md), by reading. A simulation then showed `delivered` as complete, although an edge could have sent segments that it never stored.

**Cause.** A lease was given once a quorum had the mark in memory.

**Fix.** The round that first carries the mark asks for an urgent flush, and gives its leases once a majority has flushed it. It waits at most 100 ms after the read, since overlays must go on while disks are full or slow. With such disks and a loss of power together, the figure can still be short and unmarked.
Nothing is then on any disk to tell of the deliveries, so the only mends are to stop overlays while disks are slow, or to call the figure incomplete after every restart of a cluster. `delivery_writing.known_issue_looks_complete…` is expected to fail.

**Cost.** The first viewer of a shard at an edge waits for one flush, in a match that counts deliveries.

**Tests.** `delivery_writing.is_incomplete_if_the_power_fails_as_soon_as_an_edge_can_deliver` and `goes_on_while_the_disks_are_full`.
