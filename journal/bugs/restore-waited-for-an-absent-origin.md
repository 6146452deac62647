# A restored cluster did not start while one origin host was down

**Found by** the model that tested keys.

**How it showed.** No node was healthy after 70 s, and the log said only to start the other members.

**Cause.** etcd is founded only by all its members, since an absent one may have the only log.

**Fix.** A restore is the operator's word that the old logs do not count. So a majority of members that have all just been restored found etcd without the absent ones, after 10 s.

**Test.** `etcd_startup.a_restored_majority_founds_etcd_without_the_absent`.
