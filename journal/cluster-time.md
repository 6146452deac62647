# Cluster time

## The problem

On a79dc75 each origin believed its own wall clock, and edges took the time from the impression totals. With one
node's clock stepped under libfaketime, on three sites:

| Step | a79dc75 | Now |
|---|---|---|
| One origin 6 min ahead: its `/healthz` | 200 | 503, "360.0 s ahead of cluster time" |
| … the live segment | 410 | 200 |
| … `complete_as_of` minus the true time | +359 s | −1.7 s |
| One origin 2 h behind: `touchline feed` | exits 2 | carries on |
| … totals 3 s after `/end` there | `final`, sessions 410 | not final, sessions work |
| One edge 3 days ahead: a valid token | 401 | 201 |

## The vote

A plain median of whoever answers is undefined just when it matters: with one origin down and the other two an
hour apart. These were the options.

| Option | Why not, or why |
|---|---|
| The etcd leader's clock, or a time stored in etcd | One clock again, and it stops when etcd does. |
| Edges' clocks break the tie | Then an edge's clock decides something, and edges are the machines that we trust least. |
| Stop serving | Two faults would stop a match that has all that it needs. |
| **A silent origin votes for the time as it has run on** | Chosen. The median of (carried, right, wrong) lies between the first two. The same rule covers two origins, and one. |

An origin with a wrong clock has the right cluster time, so it keeps taking requests. Only `/healthz` changes.
Refusing there would have lost uploads from ffmpeg, which never retries.

A step needs [every origin's clock](bugs/two-clocks-closed-a-match.md) to agree for 2 s. A reading lives 1 s, so without the wait, one clock that is set
right just as another goes wrong would make a majority for a moment.

At the start there is no carried time. An origin takes a peer's, or waits for two clocks to agree. Believing
its own clock after a few seconds alone was rejected: the first origin up after a power cut is then believed by
everyone, dead battery and all. The time that edges still carry counts as the second clock, which lets one origin
come back by itself. The price is that a new origin learns nothing from origins that run a79dc75, so that upgrade
cannot be a rolling one.

A single origin holds the time that it started with. Following it would be "the median of one", but a step
forward closes sessions and makes totals final, and neither can be undone.

## Getting it to the edges

The first idea was the old one: believe the highest stamp, since a message can only be late. That is behind by the
one-way delay, up to 40 ms, and `Touchline-Arrived` would have added as much to every measured wait. Beats
already carry a bound on the receiver's monotonic clock, so each now gives an interval. Its middle is used for
arrivals and its lower end for `complete_as_of`. In the simulation, with round trips of 10 to 57 ms and 5 ms of
jitter, every edge is within 10 ms of the origins' median. A beat that waited in a frozen process has a wide
interval, and loses to the one that is kept.

## What is left

Stepping all three origins by 6 minutes for 10 s, in a rehearsal of 150 viewers, moved nobody and lost nothing
(3,981 impressions acknowledged and counted). The checker still found 27 violations, since `complete_as_of` was
6 minutes ahead of its own clock meanwhile. Nothing inside the cluster can tell that from a correction.

libfaketime does not reach etcd, as Go reads the clock without the C library. The report names that condition.

Wall clocks are still read for: the vote itself, `Touchline-Now`, log lines, the dates on certificates (which
start ten years back), the age of TLS tickets (a wrong clock costs a full handshake), `touchline token`, and two
labels while a node has no cluster time yet.
