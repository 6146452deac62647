# An edge that was cut off for a minute dropped its deliveries

**Found by** the developer, a model, on rerunning a tester's script for [a drain](drain-left-deliveries-unstored.md).

**How it showed.** An edge was cut from the other edges, and kept running. `delivered` ended at 768 of 784, marked `incomplete` for good. Receipts were not affected.

**Cause.** A batch of deliveries was given up after 12 tries, to bound the batches that an outage leaves.

**Fix.** A batch that fails is merged into the next, so it is never given up and there is no backlog.

**Test.** `delivery_writing.loses_nothing_however_long_an_edge_is_cut_off`.
