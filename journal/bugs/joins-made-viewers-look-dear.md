# Joins made viewers look dear

## The problem

An edge's limit fell just when a crowd came. In `scenarios/load/kickoff.toml`, an edge stopped at 5,136 viewers with half of its loop idle, and stayed there for 12 s.
It reported 0.20 ms for a viewer, whose real cost was 0.05 ms. [Many hosts had shown the same](../hd-and-dense-edges-over-a-network.md#12000-viewers-an-edge).

## The causes

A log of each class's time showed four.

| Cause | Change |
|---|---|
| The end of a handshake and the join itself are read in the class of viewers' requests. They were 200 ms of its 350 ms, and a refusal cost as much as a join. | A call can name the class that it is charged to. The loop already read the clock after each call, so this needs no more readings. |
| All costs were stretched by as much as writes were. With write threads, those are 30 ms of the loop, and the most interrupted. | Each class counts by the time for which it held the loop. |
| The dearest of five periods counted, on top of the 30% of slack. | A mean counts. |
| Other nodes' messages cost much the same for any audience, and were divided among a small one. | They take from the time that is left, but are not expected of those who have yet to come. |

A handshake's cost was that of the last few callers, which is about 0.8 ms when they come alone and 0.4 ms in a crowd. It is now a mean by callers.

Fitting costs by least squares was not built. Joins and viewers rise together in a rush, so a fit could not tell them apart when it matters.

Reading the requests of sessions that fetch playlists in a loop was charged to viewers too, and kept joiners out. It is now charged to spare time.

## Results

Each figure is from one run on 12 cores of a Zen 5 VM whose other cores were busy. The networks were cut to one edge a site, with as many viewers for each edge.
The four changes were measured together.

| Scenario | Before | After |
|---|---|---|
| 12,000 join each of three edges in 20 s | 28,613 in, after 22,233 refusals | All in, none refused. 99% of first segments took at most 374 ms. |
| 7,000 join each of five edges: the limit after 2 s | 4,040 | 13,713 |
| The same in 8.6 s, where the goal is 12 s | Not played | None refused, plain or late. The headline was 185 ms. |
| The same in 5.8 s, which needs more than the loop | Not played | 8,006 refusals. None was plain or late. |

**Standbys** were a quarter of a rush's handshakes, even at 200 a second. An edge whose loop is busy with a surge now puts them off by 15 s more.
With 7,000 joining in 6.7 s, that alone took refusals from 7,231 to 441. Its cost is that those viewers are slower to leave a silent site for 15 s more.
A site that was killed 5 s after a rush of 7,000 an edge left nobody late, and its viewers waited at most 1.5 s.

## A lost site at 12,000 viewers an edge

Now that they are admitted, **12,000 viewers an edge do not survive the loss of one site of three in time,** at least with a limit of 20,000 files.
Each case is one run, with two cores for each edge and only six for the viewers. The viewers' own loops lagged by up to 0.3 and 1 s, which adds to both counts.

| The site is killed | Late | Why |
|---|---|---|
| 7 s after the surge | 1,352, by up to 1.3 s | Most viewers have no standby yet, so they need handshakes. Admission counts none for Touchline's own players. |
| 75 s after it | 8,670 | Each edge was out of files. |

An edge with 19,600 connections has room for 7,600 standbys beside 12,000 viewers, and for 1,600 beside 18,000. Before the kill that cost only about 200 handshakes a second at each edge,
as players whose standbys had been closed asked again. After it, players opened 4,000 to 12,000 connections a second to the end of the run. By reading, each new standby closed another.
So an edge needs two files for each viewer that it would have *after* a loss. The packaged service allows a million, and no limit above 20,000 was tried.

## The rules beside the arithmetic

Each was taken out in turn, and the seeded simulations were run.

| Rule | Without it | Verdict |
|---|---|---|
| A slow edge shortens its accept queue when that is long | Nothing failed | Deleted |
| A join waits less when plain helps | Nothing failed | Deleted |
| Joins wait for those who have just joined | A surge made video late, also when the accept queue's wait took the rule's place | Kept |
| Plain goes out early when compositing is slowed | Two cases of a starved edge failed | Kept |
| Joins stop while overlays are lost | A crowd had 143 to 194 late segments, since plain makes viewers look cheap | Kept |
| The accept queue is short while only plain is sent | Lost viewers did not come back | Kept |
| The accept queue is short while the loop is saturated | 428 of a crowd got in, where over 600 must | Kept |
| Plain has two thresholds, at 350 and 550 ms | With 550 ms alone, lost viewers did not come back | Kept |

The limit says how many fit. The rules that stay say how fast they may come, and what to do once a neighbour takes the processor. No tunable went.
