# A standby for a viewer who has moved

**Problem.** Since [keepalives go only to an edge's own fallbacks](constant-work.md), a viewer who had left its first edge often had its standby at an edge that heard nothing from the present one.
It got no alarm, and believed that it was being watched. Separately, a player never learnt of URLs: one that joined while two sites of five were dead knew three, and had no video for 23 s once those had failed in turn.

| Option | Verdict |
|---|---|
| An edge also sends keepalives to its guests' replicas | That was the ratchet of [the collapse](why-it-collapsed.md). Within a budget of 40 a second, it would slow everyone's alarm. |
| A header on each segment, when the list has changed | It needs state in each slot and a check in the burst, and the answer that has it may lose to a hedge. |
| The player reads `master.m3u8` now and then | It is a request more for everyone, and still up to a period stale. |
| **The standby's own answer** | Chosen. The edge that is asked knows from the map whether it can watch, and a held request can end when there is news. |

A standby at an edge that cannot watch is answered at once, with one that can. That is one of the session's replicas if possible. Otherwise the viewer would be a stranger there, but only after a second fault.
It costs such a viewer one more dial, from its spare tokens, some seconds after the failover.

A standby also ends when its session gains a replica in service, and every ordinary answer lists them. Players ask for this with `fallbacks=1`, since 0.7.0's would wait up to 40 s before they opened another.

We first meant each list to replace the player's order. But a viewer who cannot reach its first fallback would then go back to it every 45 s. So new URLs go last.

Stock players have no standby, and learn of new edges only when they load the master playlist again.

## An even spread

A machine has eight shards, and each puts another replica first. But a replica in a neighbouring site goes last, since [neighbours fail together](bugs/second-fallback-was-the-lost-neighbour.md).
That shard's viewers then fell on its own two or three other replicas, and not on all the machine's fallbacks. They now take turns at all of them. Some then land on an edge that is no replica of theirs, whose rounds may pass through gateways.

| Network | The worst machine's fullest fallback, over its mean: before, after | The share of an edge that stock players may fill: before, after |
|---|---|---|
| 5 sites of 4 | 1.0, 1.0 | 45.3%, 46.2% |
| 6 sites of 3 | 1.25, 1.0 | 49.1%, 49.6% |
| 10 sites of 1 | 2.5, 1.0 | 63.3%, 69.3% |
| 40 sites of 25 | 1.5, 1.0 | 70.0%, 72.0% |

These are worked out from the shard maps, for one lost machine. A neighbour still gets nobody, and is not in the mean.

We did not give a machine a fallback in every site. Each would need its keepalives, so 39 of them would stretch the gap from 200 ms to a second, and a lost site would leave strangers at every edge, which [costs half as many messages again](constant-work.md).

## Are standbys worth keeping?

We simulated the C++ player over HTTPS, with and without them, on ten edges in ten sites. Each edge is 30 times slower than a real core, and has 150 viewers. One or two sites go silent 10 s after the last join. There are five seeds, and all 1,500 viewers were admitted in each run.

| | With standbys | Without |
|---|---|---|
| Connections for each viewer who joins | 2 | 1 |
| One site: the longest wait, ms | 267 to 485 | 1,350 to 1,882 |
| Connections for each displaced viewer, within 4 s and within 16 s | 0.03 or less; 1.3 to 1.5 | 1.3 to 1.6; the same |
| Two sites: the longest wait, ms | 269 to 503 | 1,727 to 2,573 |
| Late segments then | None | 0 to 32, in four runs of five |

They stay. They double the connections of a join, but move a failover's handshakes out of the moment when there is no time for them. The two sites were not chosen as neighbours, and no stock players took part.
