# Installing a release crashed the nodes of the one before

**Found by** the model that tested upgrades.

**How it showed.** After 0.6.0 was installed, every running node of 0.5.0 died at its first band with a logo. Without a logo the bands were black, and were billed.

**Cause.** A node opened its modules on first use, by a name with no release in it, and the painter's interface had changed. `ingest` found its transcoder in the same way.

**Fix.** The modules and the transcoder have the release in their names, and a process holds them open from its start. Releases up to 0.6.0 cannot learn that, so the package leaves their files in place: it diverts them while dpkg unpacks. Copying them back in `postinst` would have left seconds without them. Loading every module at the start would have cost each node over a hundred libraries.

**Test.** `pixels.an_edge_draws_with_the_modules_that_it_started_with`, and `tests/operating/test_installing.py`, which runs dpkg.
