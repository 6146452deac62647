# In an upgrade from 0.5.0, a watching session was said not to exist

**Found by** the model that tested upgrades.

**How it showed.** With new origins and old edges, `revoke --session` ended a session and then said that there was none. `erase` failed after 18 s.

**Cause.** Origins put questions to replicas that did not know them, and read an empty answer as "no".

**Fix.** Until [the floor](../feature-floor.md) has viewers' profiles, the lookups and `impressions?by=viewer` get 409 with the reason. `erase` skips the profiles, since none is stored.

**Test.** `ViewerLookups.AreRefusedWhileAReplicaMayNotKnowThem`.
