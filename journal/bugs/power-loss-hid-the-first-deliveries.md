# A loss of power could hide an edge's first deliveries

**Found by** the model that added [the delivery mark](delivered-falls-short.md), by reading. A simulation then showed `delivered` as complete, although an edge could have sent segments that it never stored.

**Cause.** A lease was given once a quorum had the mark in memory.

**Fix.** The round that first carries the mark asks for an urgent flush, and gives its leases once a majority has flushed it. It waits at most 100 ms after the read, since overlays must go on while disks are full or slow. With such disks and a loss of power together, the figure can still be short and unmarked.

**Tried: no lease until the mark is flushed.** The figure was then marked in that story too. But with full disks a joiner got no lease, and so no overlay, which breaks a promise that covers a much more common fault. `goes_on_while_the_disks_are_full` failed, and it was not kept.

Nothing else can tell. `delivery_writing.known_issue_looks_complete…` shows that every edge's disk is, byte for byte, what it was before the viewer came. So whatever marks this story also marks each restart during a match that nobody was watching.
The error is at most what was sent since the disks stalled, and only if no edge had a mark in the match before.

**Cost.** The first viewer of a shard at an edge waits for one flush, in a match that counts deliveries.

**Tests.** `delivery_writing.is_incomplete_if_the_power_fails_as_soon_as_an_edge_can_deliver` and `goes_on_while_the_disks_are_full`.
