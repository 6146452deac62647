# Key frames and the CDN's fetches were not paced

**Found by** a model that read the code after the crowd's finds. Nobody has shown it on real processes.

**Cause.** Both were written at once, and the send window charged only their first 15 KB. So they could take the link from a burst.

**Fix.** Key frames, and old video for the CDN, wait with logos for spare time. Many viewers wait for a live object at the CDN, so that goes at once, but all of it is charged to the pace and taken off the room for [seats](../seats.md).

**Test.** `spare_queue.*` tests the queue. No test loads a link through these two routes.
