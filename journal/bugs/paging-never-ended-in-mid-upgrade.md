# In an upgrade from 0.5.0, `report` never ended

**Found by** the model that tested keys.

**How it showed.** `report` was stopped after 209 s. 40 s after one `revoke`, the cluster still used three times its usual processor time.

**Cause.** An old replica's empty answer did not move the cursor, and the same page was asked for again.

**Fix.** Those questions are [refused during such an upgrade](lookups-in-mid-upgrade.md). A page whose cursor does not move now fails in any case.

**Test.** `ViewerLookups.AreRefusedWhileAReplicaMayNotKnowThem`.
