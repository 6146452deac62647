# Joins, changes of preferences and ballots share envelopes

**The problem.** [Rounds did constant work](constant-work.md), but every other call left at once. On 150 real edges the ledger sent 136 messages a second in the calm, 246 after a goal at which a tenth of the viewers
changed their preferences, and 280 while they joined.

## What was built

| Change | How |
|---|---|
| Changes, ballots, beacons' reads, departures, and receipts that had to wait for a read | An edge sends one such call a second at once, and can save up 20. The rest are routine, and so ride on keepalives. An unnumbered change's reservation always leaves at once, since it has only 500 ms. |
| Joins | They use the three gateways of each site that rounds use, and the scheme that spread them over all of its machines is deleted. They ask the home of the member's shard first. Each hop sends a peer at most one envelope of them in 60 ms. |
| A join that overlaps no other | It leaves at once, to the nearest replica. |
| Messages to the node itself | They no longer count in `touchline_mesh_messages_total`. **This saves nothing,** and the table below never counted them. In `tests/many_edges` it is most of a fall from 122 to 111 messages for 200 edges, and from 170 to 145 for 24. |

## Counts

These are from `ConstantWork.DISABLED_WithJoinsAndChanges`: the real ledger and keepalives of 20 sites of 25, simulated, with one seed. Messages are a second at the mean edge, with the busiest in brackets, and include 40 keepalives.
Each row after the first is one change by itself. No call failed. The rows for joins were taken before a lone join was made to leave at once.

| At each edge, a second | Messages before | Now | A call before: typical and slowest 1%, ms | Now |
|---|---|---|---|---|
| Nothing | 71 (92) | 71 (92) | | |
| 12 changes | 219 (291) | **102** (150) | 171, 303 | 365, 517 |
| 1 join | 86 (130) | 86 (143) | 50, 90 | 67, 179 |
| 6 joins | 137 (254) | 141 (361) | 80, 164 | 173, 326 |
| 60 joins | 567 (1,204) | **245** (713) | 98, 173 | 287, 430 |

So a surge costs less than half of the messages, and each join takes about 200 ms longer. At a few joins a second nothing is gained, since the two further hops cost what the sharing saves. **A surge still misses the goal** of 1.5 times the calm.

## On 150 real edges

These are single runs with 1,200 viewers an edge. The second had other changes too, and slower processors, and only the first counted messages to the node itself.

| | Before | After |
|---|---|---|
| The ledger's messages a second: calm, after a goal, and in the first joins | 136, 246, 280 | 110, 118, 135 |
| A join: typical and slowest 1%, ms | 122, 288 | 275, 613 |

So a goal and a surge now add little. But **the calm misses its goal,** with 206 messages in all against 150, and its 110 are over three times what the simulation has with rounds alone.
We have not traced that. By the table above, the few joins and changes of each calm second could explain it, since they are too few to share envelopes.

## Why joins are not constant

A player gives a join one second. A join crosses eight hops, and an edge has about twelve busy pairs of peers on them, so the messages are about 12 over the spacing, and the wait about four spacings.

| Option, by arithmetic | Why not |
|---|---|
| 100 ms at each hop, and the home waits for its keepalive | About 120 messages for the ledger, but 540 ms for a typical join and 850 for the slowest 1%, before any slow host. Those would be refusals. |
| The joining edge asks all five replicas through the gateways | Two hops fewer, but five times as much passes the gateways, and one join fills an envelope to each of them. |
| Waves by the wall clock | Sites are 5 to 40 ms apart, so a wave does not reach a gateway together. |
| One gateway a site for joins | It halves the messages, but one starved machine then holds up every join of its site. |

## Replies cannot ride on keepalives

That was the plan for 32 of the calm 72 messages. But a machine's fallbacks are not the machines whose fallback it is, so no keepalive goes the replies' way. To send some would cost 40 messages and save 32,
and a symmetric layout would move every cluster's replicas. Replies are bounded all the same, since each answers a keepalive's whole cargo.

## What went wrong

The first version spaced every join. A hundred joins, one after another, then took 59 ms each where they had taken under 30, and nobody shared their envelopes.
