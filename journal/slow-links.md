# Slow is not dead

## The problem

[The first links](mesh-links.md) were built for partitions. The kernel had 1.5 s to get bytes acknowledged, a dial had 700 ms, and a dial that timed out was repeated at once. A cut then healed in 0.4 s.
But when packets are what is short, each of those steps destroys a link that was working slowly, and spends more packets on the next. In [the collapse](why-it-collapsed.md) an edge had 155 failures a second for 2.5 links opened.

## The design

| Rule | Why |
|---|---|
| A connection that has had nothing acknowledged for 1.5 s makes its peer `unreachable`, and is closed at 15 s | Callers route round a peer at nearly the same time as before. Only the closing has moved. |
| TCP's wait between repeats is capped at 1 s | Its doubling was the first reason for closing early. |
| Once bytes are 500 ms old, messages wait outside the socket until it is empty, and are dropped at 2 s | The socket and its buffer hold 384 KiB, which is minutes of keepalives and rounds, in order and beyond recall. |
| A dial has 2.5 s, and the pause after it doubles to 2 s, with jitter | A SYN that waits in a queue for over 700 ms could never succeed before. |
| A node has one bucket of 32 dials, refilled at 8 a second, **and a dial that succeeds gets its token back** | See below. |
| A call from the peer opens the link at once, and ends the other lane's pause | A restarted peer calls. |

## Options

**Backing off to 8 s** was the first proposal. With a shared budget it gains nothing: when many links fail, the budget spaces them further than that, and when few do, they cost little. It would have used most of the 10 s in which service must be back.

**A plain bucket** limits healing as much as failing. At 8 a second, 100 links take 12 s to come back, and a starting node as long. With the refund, each success pays for the next dial, so 400 links are
back within 5 s of a cut's end in the test, and 100 open within 200 ms of a start. The queue takes first the links that have failed least, or a new peer would wait behind all the absent ones.

**Dialling a second connection beside a stalled one** would heal quickly on any kernel, and would shed the stale bytes. But it makes dials exactly when packets are short. It was not built.
The cap on TCP's wait needs Linux 6.15. By arithmetic, an earlier kernel can wait 6.4 s after a cut of 7 to 15 s. That was not run.

**Catching up, at first, meant only that the old bytes had been acknowledged.** On a link that carries half of what is offered, the oldest message delivered was then 9.8 s old, since each batch
queued behind the rest of the last. Waiting for an empty socket brought it under 7 s. A plain queue would reach 30 s in that minute, and go on growing.

## On real processes

Six sites of two edges, with 14 links each, and no viewers. All packets between edges and other nodes were dropped for a time. Each figure is one run, on a busy machine.

| Cut | Failures an edge, 0.7.0 | Now | Links opened again, 0.7.0 | Now | Every edge healthy after, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| 4 s | 49.5 | 0 | 14 | 0 | 0.2 s | 1.0 s |
| 10 s | 171 | 0 | 14 | 0 | 0.3 s | 1.1 s |
| 25 s | 468 | 56 | 14 | 14 | 0.3 s | 0.5 s |

**The cost is the last column:** a short cut heals up to a second later than it did.

Messages of one turn already shared a packet, and a test now says so. A link that is not used closes after 30 s, where it was 60, so that what a fault opened is gone within a minute.
