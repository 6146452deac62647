# One absent edge blocked blackouts, protected matches and named events

**Found by** the model that tested rights.

**How it showed.** One edge of six had died, and the origins later restarted together. `rights --deny US` failed, and a protected match, a mark and a goal with an `id` all got 503. An edge that was added and not started did the same.

**Cause.** Origins kept nodes' features only in memory, and took a node that they had not heard for an old one.

**Fix.** The map stores [a floor of features](../feature-floor.md), and requests go by that.

**Test.** `FeatureFloor.AnOriginThatHasHeardNobodyGoesByTheStoredFloor` and `…RisesWithoutADeadEdgeOrASilentOrigin`.
