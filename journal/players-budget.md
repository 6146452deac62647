# Players keep a budget

## The problem

When [the whole final collapsed](full-size-on-0.7.0.md), the players' processor time tripled. In a small copy of that collapse, 80% of the packets offered were theirs, and most of
those were dials. Each rule was sensible alone:

- Any failure, even a 503, dropped the connection and dialled the next URL at once. The pause came only after a whole round of nine URLs.
- One success reset that pause, so an edge that served one segment and then stalled was dialled afresh for every segment.
- Early hedges had three tokens, but a hedge that won restored them, and hedges past the deadline needed none.
- Posted receipts went round the URLs on their own, with a pause of their own.
- A dial that waited in a queue of handshakes was joined by another after about 330 ms, so a displaced viewer opened two or three connections.

## The design

There is one bucket of six tokens for each viewer, and only the clock fills it, by one in 8 s. [The manual](../docs/players.md#the-budget) has the rules.

**Why six, when the first experiment had two.** Two lost sites can take three dials within one segment: the viewer's own edge, a fallback and another. Those three are a reserve that nothing optional may
touch, and the other three are what early hedges had before. The rate in a long fault does not depend on the size, but the first seconds do.

**Why each viewer's tokens come at its own moments.** A fault empties everyone's bucket together. Had tokens come 8 s after the last was spent, everyone would dial together for ever after.

**Why there are still pauses.** A browser that is offline fails in no time, so a blip of a second would take all six tokens and cost up to 8 s. From the fourth failure in a row a player pauses for 1, 2 and 4 s.

**Why a dial gets 800 ms.** A prototype gave it 1,500 ms. By arithmetic that breaks promise 4 when the viewer's site and its first fallback are both silent and it has no standby: the third edge would be dialled 1.8 s after the segment was due.
Whether TCP has connected would tell a queue from a cut, but not from a frozen machine, and a browser cannot see it.

## Results

These are counts from `tests/player/budget_test.cpp`, in which the real C++ player faces nine modelled edges. The old player ran the same test. `tests/web/patience.test.js` holds the module to the same rate for one track.

| Dials a second for each viewer, when every edge | Watching | With a receipt and a change to send | Joining |
|---|---|---|---|
| Refuses connections | 2.67 → 0.125 | 8.02 → 0.125 | 1.26 → 0.125 |
| Is silent | 0.63 → 0.124 | 1.72 → 0.125 | 0.118 → 0.116 |
| Answers 503, with no `Retry-After` | 2.19 → 0.126 | 6.62 → 0.125 | 1.15 → 0.126 |
| Answers once on each connection, and then breaks it | 0.50 → 0.125 | 4.91 → 0.125 | 1.15 → 0.125 |

The bucket alone makes those figures. The other rules have a test each:

| Rule | Before | After |
|---|---|---|
| One dial at a time: handshakes for a displaced viewer with no standby, when each takes 700 ms | Up to 2.0 | 1.0 |
| A fallback that said "stay" keeps its connection: dials for the next hedge | 1 | 0 |
| Own edge first: where a viewer goes when all its connections break | Another site | Its own edge |

Nobody is late in that model when two sites are killed, silent or refusing, in any pair and at eight moments of the period.

On real processes, 6,000 viewers with these rules played against 24 edges of 0.7.0, whose hosts each passed 2,000 packets a second. These are single runs on a busy machine, before the rule that a fourth edge needs a spare token.

| Audience and trigger | Old players | With the budget |
|---|---|---|
| Two thirds stock; five edges frozen for 4 s | Never recovers; 25 to 29% of segments sent | Never recovers; 44% |
| Module players only; the mesh cut for 4 s | An outage of 30 s | Every segment sent again from 10 s after the cut, and nobody late from 30 s |

So our own players' budget does not save a network whose audience is mostly other people's. The edges must do that.

Where standbys are open and handshakes are quick, the budget changes nothing. Two sites of seven were lost under 900 module players over HTTPS, which displaced 244. Nobody was late in any of these single runs.

| All viewers' dials, old → new | In the first 2 s | In 14 s, with every new standby |
|---|---|---|
| Killed | 140 → 133 | 702 → 681 |
| Frozen | 59 → 67 | 244 → 244 |

## What it costs

- After a fault that has emptied the bucket, a viewer with no open connection waits up to 8 s for its next dial, against 4 s before. It needs 24 s more to have its reserve again.
- A viewer with no standby whose site is killed loses one round trip on its own dead edge.

## What failed

- **Always dialling one's own edge first.** When only the viewer's own connection breaks, its standby's is free. Dialling instead made 242 segments late in `handshake_storm`, against none. So the standby still comes first.
- **Charging a refused joiner for the edges that the refusal names, and letting an unanswered join time out while it had no token.** `lost_site` admitted 548 and then 532 viewers, where it requires over 600. A slow edge admits those who wait
  longest, and the old player's timeouts grew with its many attempts. A join now stays open until the next can be paid for, and what an edge calls for is free.
- **Drawing each viewer's phase from the group's random numbers** changed every later draw, and so told every seeded simulation a different story. One of those was a known failure. Over 48 seeds `nor_when_a_second_is` failed on three, before
  and after. Phases now come from a sequence of their own, which also spreads them more evenly.

## The rehearsal's stock player has no budget

It stands for other people's players, so its fetching is unchanged. This is from reading hls.js 1.7 (`error-controller.ts`, `error-helper.ts`), with the manual's settings:

| On | hls.js | The model |
|---|---|---|
| Silence | Changes URL after 2.6 s | After 0.8 s, which is harsher |
| A 503 | Asks twice more on the same connection, after 250 and 500 ms, and then changes URL | Changes at once, on a new connection, which is harsher |
| A refused connection | Changes at once. When no URL is left, the manual's handler starts it again after 1 s. | Changes at once, and pauses for up to 4 s after each round, which is gentler in a long outage |

Only its posted receipts now spend from a budget, since the manual has apps send those through `session.js`.

## Not covered

A dial is up to three SYNs in the C++ client, which repeats one after 130 and 390 ms. In a browser over HTTP/1.1, the tracks that share a token each dial. Dials to a CDN keep their own pause of a second.
