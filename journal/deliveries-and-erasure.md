# Counting deliveries, and erasing a member

## Deliveries

A stock player shows the sponsor in the picture and sends no receipt, so it earned nothing. The options below were
weighed by reading the code. Only the chosen ones were built.

**What "whole" means.** Handing a response to the socket proves nothing: the kernel takes a whole segment at once. Waiting for the
player's next request misses its last segment, and every player that opens a connection for each. So the edge asks the kernel
whether anything is unacknowledged, at the next response, at the close, or in the sweep that visits each connection anyway. One trap: a
stream that fails drops its queue, and then looks as empty as one that succeeded. Each response is now [followed by its offsets](exchanges.md).

**Where it is kept.** A counter at each edge would count a retry at another edge twice. A second list in every record would
enlarge the records of matches without pixels. The list lies in the record's control part, which is absent unless used and
is a protobuf message, so stored data opens unchanged. Acknowledged segments are subtracted when the figure is read, which keeps
both sets grow-only.

**How it is read.** The totals' rows assume that counts only rise, and this one falls when a late receipt comes. So each reading
asks every shard, as stretches do. That is the weak point at 1,000 machines, where it has not been tried.

**Measured**, on three edges with the built-in match and 60 viewers who sent no receipts:

| Run | Distinct segments received | Counted |
|---|---|---|
| Each fetched from two edges | 240 | 240 |
| One edge killed after 13 s | 600, of which 159 from that edge | 520 |

The 80 that were lost are about 8 s of that edge's viewers, within the 10 s that the docs state.

## Erasure

Only the member's record ties sessions to a member. Its removals leave no tombstone, so repair from a replica that was down would
bring the list back. A tombstone for each session would keep the very ids that are to go. Instead the record keeps one time, merged
by maximum, and drops whatever is older. It is written in every match, watched or not, so it does not say what the member watched.

### A replica that missed the end

The independent check erased a member while two of five replicas were down or frozen. The next receipt got 403, and was counted all
the same: it had been sent to all five, the two took it when they came back, and repair spread it. A revocation and a sixth join end a
session in the same way, so they had the same fault.

| Option | Verdict |
|---|---|
| A recovering replica ignores receipts | Mends a restart, but not a freeze or a cut. Not built. |
| The end lists what was earned, and merging drops the rest | Counts could fall, and the totals take a fall for a loss. Not built. |
| A replica takes receipts only if it has lately compared itself with a majority | Repair backs off under load, which would then stop confirmations. Not built. |
| The sender learns of the end first | Chosen. |

A posted receipt now reads the end from a majority and carries it to every replica, which costs a second round trip. A receipt in a
segment request goes into a round only under a lease, which costs nothing. So one that comes within the lease's 3 s can still count.
The check's two failing seeds, 1303 and 1306, pass on 3ce1ed1.
