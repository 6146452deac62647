# A session that replaced another could go over 3 s without a receipt

**Found by** a model that read the code. No run had shown it.

**How it showed.** A join ends one of the member's sessions while a replica of that session is silent. The new session then earns
from the ended one's [horizon](member-limit-trusted-too-few.md). In simulation, with 2 s segments, the last segment without a receipt came
3.5 s after the join, and with 6 s segments 11.5 s after it. The manual says 3 s.

**Cause.** A horizon always covered the next two segments, whatever their length. It covers any at all so that the next receipt need not
wait for a read.

**Fix.** A lease's horizon covers the segments that are due within 2.5 s: one of 2 s, two of 1 s, and none that is longer. A receipt
that is posted without a lease reads first anyway, so its horizon covers only itself.

**Cost.** With segments of over 2.5 s, each receipt waits for one more round trip. So do two receipts that share a round, with 2 s segments.

**Options, by reading.**
- Cover no later segment. That is exact, but every session would be named in two rounds a segment, which doubles the ledger's work.
- Put the join's time in the session's token, and give a receipt for any segment that was sealed 3 s later. A wrong clock could then bring a sixth count.

**Wrong at first.** The first test passed without the fix. It kept the replicas cut off through all its cases, and after 20 s the shard had been repaired.

**After a stall.** A horizon cannot be taken back, so a segment that an encoder's stall put off had no receipt when it came. But the ended session has no lease 3 s after its end, which was stored before the new session's first request. So an edge notes which segments its feed is confirmed to lack 3 s after such a request, and gives receipts for those. That takes only its own monotonic clock, and no change to the token.

**What remains.** The edge looks once a second, and the feed's confirmation is up to 0.7 s old. So a segment that was put off can still go without a receipt if it comes within about 5 s of the viewer's first request to that edge. The join's time in the token would close that gap, but a wrong clock could then count a segment once too often. `replacing_sessions.known_issue…` is expected to fail.

A session that acknowledged nothing [no longer costs any](unused-session-cost-its-successor-receipts.md).

**Tests.** `MemberLimit.WithAReplicaSilentASixthJoinEarnsEverySegmentThatComesOver3sLater` and `replacing_sessions.*`.
