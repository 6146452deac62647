# An edge of 0.5.0 served a protected match in the clear

**Found by** the model that tested the known issues.

**How it showed.** An edge was started from an old image, with an empty disk. All 6 of its answers held the encoder's clear bytes, and it ignored territories too.

**Cause.** Features were checked only when a match was created, and the feed went to any node that had keys.

**Fix.** A hello on the mesh states the node's features, and one that is below [the floor](../feature-floor.md) gets no link.

With the real 0.5.0 on empty disks, an edge answered 503 to every segment and join for the 20 s that it was watched, and an origin would not use etcd.

**Test.** `Mesh.APeerBelowTheFloorOfFeaturesHasNoLinkUntilItIsUpgraded`.
