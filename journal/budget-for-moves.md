# A budget for searches and moves, and no eviction on a guess

## The problem

In [the collapse](why-it-collapsed.md), edges took their own throttled rate for their links'. The median limit fell from 1,474 to 171, and each edge tried to move most of its displaced viewers.
Every viewer had a search of its own, which asked again after 80 ms, in up to 16 sites, and began again within a second. An edge sent 1,691 asks a second, or 1,900 for each move.

Three things were wrong, and each would have done harm alone.

- One number, the limit, both stopped joins and evicted. Stopping joins on a wrong guess costs a few refusals. Evicting on one costs a handshake for each viewer, on the network that is short.
- Messages grew with viewers. That included four releases for each arrival.
- Each edge had its own gateway in every other site, and was the gateway for as many. At 40 sites that is up to 78 links.

What a fault left behind also stayed. Viewers went home only after 35 s in which no site had lost a machine, which 1,000 machines seldom give.

## What we built

| Part | Rule |
|---|---|
| Firm limits | Viewers are moved and redirected by the stated or the card's rate, the timed cost of the processor and `capacity`. Estimates of the link only stop joins. |
| Lateness | While bursts or downloads are measured to take over 1.8 s, the estimate counts too. As ever, only the displaced and those left behind are moved. |
| Parcels | All that is said to one machine in one turn of the loop is one message. Releases are gathered for a second. |
| The budget | 16 parcels of asks a second, with 40 saved up. A wave may overdraw it, since a wave that is cut short would only take more parcels. |
| Refusals and hints | A move does not ask where it was refused in the last 2 s, nor a site of which it has no hint. It fetches hints instead, four a second. |
| Gateways | The map names one in each site for each pair of sites, with two stand-ins. At 40 sites of 25 that is 1.6 links an edge, by arithmetic. |
| Panic | No asks, moves or redirects for room. A join is placed on the edge that got it, or refused. Moves and redirects also stop while most sites, and at least four, have no room even in their reserve, by estimates of their links. |
| Going home | It needs only the viewer's home to have been in service for 15 s. Inside a site, a viewer returns to its shard's home while that is under its fair share. |
| Old places | The machine that the viewer names is told too. One that has just thawed, and so seems to have heard from the viewer, looks again 2.5 s later. |

## What each part gains

These are counts from `tests/placement/budget_test.cpp`, with three seeds, on 0a10ac17 and on this change. Each case needs one part.

| Case | Part | Before | After |
|---|---|---|---|
| Half of 24 edges guess a limit of 10, and 2,400 viewers reconnect | Firm limits | 1,063 to 1,510 moves | None |
| Two sites of twelve are lost, with 5,000 viewers | Parcels | 19,790 to 21,667 messages | 548 to 718, for about as many moves |
| The same with 1,000 viewers, the origins down and no ask answered | Budget and hints, with parcels | 29 to 36 messages a second an edge | 1.8 to 2.3 |
| 60 joins a second at each edge of ten sites spill into ten more. A site has ten edges. | Gateways | 23 to 28 links at the busiest edge | 11, of which 9 are its site. None is refused. |
| Eight sites of twelve guess that they are full, and two others are lost | Panic | 140 to 313 moves | None until it passes |
| A machine thaws, and reads old requests with the releases | Looking again | All 50 places stay | None after 8 s |

## What failed

**Charging a join's second ask.** Near a full network a join needs several, and up to 38 of 450 joins were refused although there was room. A join now pays only if it finds no place.
So in a surge an edge sends about one ask for each join, which is 60 a second at the brief's peak. That is over the goal of 20. Keeping those joiners where they came would meet it, but their composites would then travel for the whole match.

**Taking a missing hint for no room, and no more.** With the origins down, a lost site's viewers then stayed on full fallbacks, and a late edge was never relieved. Hints are now fetched.
A join, a drain and the redirect of a newcomer beyond the firm limit cannot wait for one, so they still try a site of which nothing is known.

**Moving nobody at all on a link with no stated rate.** When two sites of twelve were lost, 19 to 110 segments were still late 10 to 20 s afterwards, while other edges had room. Moving each viewer whose own request had waited 1.8 s changed nothing, because the queue was in the network and requests waited only 350 ms. Hence the rule on lateness.
So "a guess never evicts" is not quite met: an edge that throttles itself until its video is late still sends on its guests. It does so within the budget, outside a panic, and only to an edge that reports room.

**Always looking again at a place that was kept.** A viewer who really watched there, at uneven times, could lose its slot, and a session that three screens shared went unnoticed in one seed of six.

**Holding a refusal for 4 s.** Homeward moves are paced by refusals, and two seeds of eight still had viewers away after a minute.

**A panic as soon as most links were over their limits for joins.** That is the normal state of a full network, whose reserve is still free, and it left a lost site's viewers late.
Nor do sites that are full by `capacity` count, or a site that comes back could not take their excess.

## The price

Viewers now go home while another site is being lost. When a site came back 5 s before another died, 212 and 252 of its 450 viewers were moved within 30 s in two seeds, where none had been. None was late, and nobody else was moved.

## What still does not decay

- A stock player stays at the fallback that it reached, since it forgets redirects. That is a replica of its shard.
- A viewer who left a machine whose keepalives never paused avoids that site for 15 minutes, as only the viewer can tell when its path is mended.
- A home takes viewers back only while its delay is under 300 ms, which whole HD segments on a full edge do not reach.

## A budget that refused joins with room

The budget for doubting hints was cut from 64 saved asks to 16, along with its rate. `placed_viewers.fill_every_slot_then_are_refused_until_one_leaves` then failed in 10 of 34 runs on a busy machine: joins that come faster than hints spend several doubts each on the last free slots, and a join with none left is refused.
With 64 again, and the lower rate kept, it passed 48 of 48. Refunding a doubt that finds room may be the better mechanism, and has not been tried.
