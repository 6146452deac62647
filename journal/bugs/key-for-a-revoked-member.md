# An edge that was catching up gave a revoked member new keys

**Found by** the model that tested rights.

**How it showed.** An edge was cut off while 200,000 members were revoked. For about 0.3 s after it returned, it gave one of them a key that was made after the revocation.

**Cause.** The edge applied new seals at once, while its map waited for the pages of revocations. Only video checked whether the edge might have missed a rule.

**Fix.** The router answers 503 for every route of a session while a map waits and the last confirmation is over 3 s old. Keys have the check that video has. A request that has waited for the replicas or the archive is checked against the list again.

**Test.** `Blackout.AnEdgeWhoseMapWaitsForRevocationsServesNoRouteOfASession`.
