# Budgets for relays

## The problem

Each machine [chooses its site's two relays alone](feed-heartbeats.md): the first two that answer it. One that hears nobody ahead of it becomes a relay, and calls three origins, a neighbour and four sites five times a second.
That is right when the others have died. When beats are only late, every machine concludes the same. In [the collapse](why-it-collapsed.md) the relays went from 95 to 380, and each origin's feed messages from 480 to 2,200 a second.

## The design

1. **In panic a machine gives up no relay,** unless it has had neither the feed nor any answer from its relays for 2 s. A late beat is an answer.
2. **Probes** spend from a bucket of 32, refilled at 2 a second. So a machine can try its whole site once.
3. **A stand-in,** which is a relay that the map would not have chosen, has ten rounds of calls outside its site, and then one each 2 s. A round is free if an origin answers it, or if it brings the feed for other machines.
   The relays that the map chooses have no budget, since a site must have the feed within half a second of the origins' return.
4. **An origin, or a relay, serves four machines of another site,** the first in its order. If it served the first four to call, stand-ins could lock the real relay out, and they only stand down once that one has the feed.

## Counts

`tests/feed/traffic_test.cpp` plays six sites of 25 on the simulated network, with seed 1. The first figure is with 0.7.0's code, and each is a second over 20 s. Panic is switched on by hand.

| | An edge sends | An origin gets | An origin sends | Machines that call the origins |
|---|---|---|---|---|
| Calm | 26 | 61 | 97 | 12 |
| 30% lost and up to 700 ms late, in panic (rule 1) | 41 → 29 | 103 → 66 | 211 → 97 | 124 → 12 |
| No edge hears anything (rules 2 to 4) | 64 → 9 | 750 → 129 | 972 → 167 | 150 |
| Machines of a site do not hear each other (rules 2 to 4) | 89 → 21 | 750 → 183 | 972 → 174 | 150 |

In the last two rows every machine still calls, but seldom. Their first 10 s cost more, since the buckets start full: 23 and 37 from an edge, and 253 and 295 to an origin.

**A wrong guess.** At first any fresh beat paid for a stand-in's round. In the last row that left 57 messages an edge, and 629 to an origin. Eight nearby relays have four places each, which is enough for a whole site, so everyone found a neighbour and went on calling the origins too.

## What it costs, and what is left

In panic, a site that loses both relays has the feed again within 3 s of losing it, where it otherwise takes under 1 s. A site that is split into more than two parts has only two of them served by the origins.

An ordinary edge sends 10 messages a second, but the mean is 25, since each of a site's two relays sends about 200. By arithmetic, pulsing the standby a third as often would bring the mean to 18. It was not built: the
standby's beats are what keep a site current when its relay freezes, and they would have to speed up in trouble.
