# A restore with one new disk forgot every member

**Found by** the model that tested the floor of features and the lasting decisions.

**How it showed.** One edge of three had a new disk, and 0 of 9 members still had their sessions.

**Cause.** A host with no list overwrote every profile, and repair spread that to the other replicas.

**Fix.** The restored map has an erasure of everybody, which only readers apply. Any host that has a list lifts it.

**Test.** `backups.forget_only_the_members_who_were_erased_since_unless_there_is_no_list` has both outcomes, on one host.
