# The enrolment server in an older copy of the folder stopped edges, or doubled one

**Found by** the model that tested the fixes for hosts.

**How it showed.** `touchline enrol` was started in a copy of the cluster's folder from before a rotation. Within a second every joined host had the retired keys and refused viewers, even after a restart. From a copy that was made before a join, the server gave that edge's name and id to a second host, and told the first that it had been removed.

**Cause.** Hosts had just been made to follow rotations, and took any keys that differed from theirs. The [guards for an older folder](older-folder-undid-changes.md) covered only `rotate` and `add`. A join keeps the map's entry for a name that it knows, so the guard of `add` saw no move. The server took an edge that its settings lacked for a removed one.

**Fix.** A host refuses a renewal whose keys are of an earlier generation than its own, which needs no origin. The server refuses a join if the cluster has a node or a generation of keys that its folder lacks, and gives a starting host no settings that lack a node. It calls an edge removed only if the folder says so.

**Cost.** A join makes two more requests to the origins, and a start makes one more. An operator who goes back to older keys on purpose must copy them to joined hosts by hand.

**Test.** The two tests of an older folder in `tests/operating/test_enrolment.py`.
