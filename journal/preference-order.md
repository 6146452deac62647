# Ordering preference changes without a clock

## The problem

Freeze a viewer's edge, send it change A, time out, confirm A and then B at the next URL, and wake the edge. On a79dc75
the session ended on A, under a version above B's. The version was the wall clock at the moment the request was *handled*,
so the later a request ran, the surer it was to win. The simulation and the rehearsal both passed it: versions only rose.

Dropping requests that lay unread is not enough. An edge can freeze, or be cut off, at any point after reading one, and its
messages to the replicas can wait in a socket. A write that only one replica stored spreads later by repair.

## Options

The first three were rejected on paper.

| Option | Trouble |
|---|---|
| Cluster time of arrival as the version | One round trip, but two changes a few milliseconds apart at two edges can swap, and the time can step. |
| Read a majority, then write the highest plus one | A's write can reach one replica only. B does not see it, takes the same or a lower number, and loses when repair spreads A. |
| Reserve in memory only | A power cut forgets the reservation and keeps A on one disk. That was the old way for two choices to share a version. |
| **Reserve at a majority, flushed, and then write** | Chosen. Two flushes for each change. |

A replica grants a version only above all that it holds, and only once. So a version has one owner and needs no node id in
it. The deadline applies to the reservation alone, and to its *answer* and not its flush, so a slow disk does not make every
unnumbered change late. The edge guesses the next version from its own replica, which it nearly always has.

An attempt's number rides in the reservation, so one message both orders it among its sender's attempts and fixes its place
among other devices'. A proxy can also *repeat* a request. That has the same number as the original, and could undo another device's
later change; each request therefore has a random id, and a second id under one number is refused.

## What it costs

`experiments/stores/ledger_cost`, one run each. These are counts, so the busy host does not affect them; its CPU times varied by half
between runs and are left out. Messages and flushes are for one machine and segment, bytes for one viewer, replica and segment.

| Viewers a machine, changes an hour, displaced, stragglers | | Messages | Flushes | Bytes sent | Memory a viewer |
|---|---|---|---|---|---|
| 1,200, 6, 0, 0 | a79dc75 | 103 | 22 | 34.6 | 997 |
| | now | 147 | 43 | 29.0 | 1,318 |
| 12,000, 6, 0, 0 | a79dc75 | 350 | 90 | 26.1 | 771 |
| | now | 735 | 98 | 21.0 | 1,133 |
| 12,000, 6, 20%, 10% | a79dc75 | 379 | 90 | 22.6 | 793 |
| | now | 767 | 98 | 21.9 | 1,138 |
| 12,000, 120, 20%, 10% | a79dc75 | 567 | 100 | 29.5 | 1,142 |
| | now | 1,289 | 100 | 34.5 | 1,515 |

Messages double, which gives back the gain in [ledger-simulation.md](ledger-simulation.md): 385 more beside 12,000 writes to viewers.
Small versions save bytes. The memory includes what the limit on a member's sessions added; with all of that inside each record
it was 1,622 bytes, so it moved to the heap.

## Tests

The simulation's viewers now have three devices, two of which number their attempts, and a quarter of changes run up to 8 s
late. The checker knows which change must lose to which. Seed 1 catches each of two planted bugs: no deadline, and no order among attempts.

## Rounds without a view of the bursts

One object used to track "the" burst, and upkeep waited for a gap that eight staggered matches never leave. Compaction now has its
own class in the loop, and repair rounds ignore bursts: they travel on the same links as the home's rounds, so they seldom see one half done.

The first replacement sent each shard's round 550 ms after its first acknowledgement. Every test passed, but in the third workload
above it sent 34.2 bytes and 971 messages: stragglers started the timer, so renewals fell apart from the burst and named every session
twice, and shards no longer shared messages. Each *match* now renews 300 ms after half of its sessions have acknowledged, which
gave the figures in the table.
