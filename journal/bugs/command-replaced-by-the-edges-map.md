# After etcd went back in time, the edges' newer map replaced a confirmed revocation

**Found by** the tester of the shards' fixes, a model.

**How it showed.** The origins started on an earlier copy of etcd, before the edges, and confirmed a revocation. The edges then started
with a map of a higher epoch. The member joined again, and nobody was told.

**Cause.** [Taking the map back from the edges](ids-given-out-twice.md) replaces it whole. An origin waited for the edges before it
planned handovers, but not before it took an operator's change.

**Fix.** An origin that has just started holds every change until it has heard the edges for a second, and answers 503 after 2.5 s.
Once it has heard them, it takes changes even while they are all down.

**Options.** Merging the two maps needs the epoch at which they parted, which neither records, and enough changes would pass the edges' epoch anyway.
Waiting for every shard's report, as new matches do, would let one shard without a majority stop every revocation and drain.

**Cost.** A change waits up to 1.5 s at an origin that has just started. If every origin has started while every edge is down, none can be made.

**What remains.** If the only edges that run for that second were themselves down for all of the lost time, a change can still be replaced when the others start. Those others are [witnesses](../witnesses.md), so the loss is then reported.
Nothing can prevent it without waiting for every edge: until they start, all that runs is the same as if nothing had been lost.

**Test.** `keeping_the_map.no_command_is_confirmed_that_the_newer_map_of_the_edges_would_replace`.
