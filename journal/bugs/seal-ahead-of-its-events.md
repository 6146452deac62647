# An origin that had missed a backlog of events crashed at the next segment

**Found by** the leads tester, a model.

**How it showed.** With the link between two origins down, 10,000 events went to one origin, a segment to the second, and
the next segment to the third. The third died of SIGSEGV, 4 times of 4. With 8,000 events it did not.

**Cause.** It had the second origin's new video head and its own old event head, and so believed that it held every event.
Over 8,192 events leave pages to fingerprint. It asked for their batches, and stepped back from the start of an empty map.

**Fix.** A seal waits until the origin has loaded all that the last seal shows. `batch_with` checks its range, and a broken
precondition in any step now fails that request with 503 and an error in the log.

**Options.** Raising the count of stored events to what the last seal shows would miss a request that has already lost a
race, which goes by the count that it noted then.

**Test.** `LateRequests.ASealWaitsForTheEventsThatTheLastOneShows`.
