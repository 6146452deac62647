# `up` waited a second for each removed edge

**Found by** the model that tested the known issues.

**How it showed.** With 20 removed edges, `status` failed for 24 s after `up` had reopened the cluster.

**Cause.** `up` read the map once a second, and stopped only the removed edge that it was waiting for.

**Fix.** It stops all that the map has as removed.

**Test.** `Commands.EveryRemovedMachineIsStoppedAtOnce`.
