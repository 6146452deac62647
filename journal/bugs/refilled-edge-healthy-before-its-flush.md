# Power is lost within 0.3 s of an emptied edge becoming healthy, and another disk is lost

Open. **Found by** a tester of the session store's fixes, a model.

**How it shows.** A loss is reported though there is none, and the totals get 503 for good.

**Cause,** from reading. Health does not wait until the disk's note that it is empty has been cleared and flushed.

It has no test yet.
