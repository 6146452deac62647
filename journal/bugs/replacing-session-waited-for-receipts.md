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

**What remains.** A horizon cannot be taken back. If the encoder stalls just then, the segment that was due gets no receipt when it comes. The manual says so.

The last line of `MemberLimit.WithAReplicaSilentARewindingJoinEarnsWhatCameBeforeTheEndedSessionBegan` is its expected failure. A session that acknowledged nothing [no longer costs any](unused-session-cost-its-successor-receipts.md).

**Test.** `MemberLimit.WithAReplicaSilentASixthJoinEarnsEverySegmentThatComesOver3sLater`.
