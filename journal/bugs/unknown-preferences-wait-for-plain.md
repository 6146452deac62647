# Most of a shard's disks are lost

Open. **Found by** a tester of the session store's fixes, a model.

**How it shows.** Its earlier viewers wait 2 s for their first plain segment.

**Cause,** from reading. Not shown. The request is redirected twice and refused with 503 before it is served.

It has no test yet.
