# Members are erased twice a second during a slow backup

Open. **Found by** a tester of the session store's fixes, a model.

**How it shows.** The backup fails with "the cluster map kept changing".

**Cause,** from reading. An erasure now changes the map, and a backup starts again at any change of epoch. Release 0.4.0 does not have this bug.

It has no test yet.
