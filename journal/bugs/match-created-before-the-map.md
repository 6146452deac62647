# A match created at an origin that had just started forgot its members at the next `add`

**Found by** the leads tester, a model.

**How it showed.** A client that retried every 2 ms created a match in a restarted origin's first moments, in 1 to 4 of each
8 starts. After a machine was added, erasing a member of that match ended no session.

**Cause.** The match stores the number of shards, by which its members' records are placed. That was 0 until the origin had
read the map. 0 stands for an older match, and is replaced by today's count, so every record's address moved with the `add`.

**Fix.** Creation waits until the origin's map has shards. An older map is harmless, since shards are only ever added.

**Test.** `LateRequests.AMatchIsNotCreatedBeforeTheMapHasShards`.
