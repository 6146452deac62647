# Counting deliveries, and erasing a member

## Deliveries

A stock player shows the sponsor in the picture and sends no receipt, so it earned nothing. The options below were
weighed by reading the code. Only the chosen ones were built.

**What "whole" means.** Handing a response to the socket proves nothing: the kernel takes a whole segment at once. Waiting for the
player's next request misses its last segment, and every player that opens a connection for each. So the edge asks the kernel
whether anything is unacknowledged, at the next response, at the close, or in the sweep that visits each connection anyway. One trap: a
stream that fails drops its queue, and then looks as empty as one that succeeded. Hence two steps in `delivery_watch`.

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
