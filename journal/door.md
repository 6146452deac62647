# The edge's door

## The problem

In [the collapse](why-it-collapsed.md), players that timed out hung up and dialled again. On one machine that was 80% of the packets offered. Our own players now keep a budget, but 0.7.0's and other people's do not, so the edge needs one.
It must be tight only while the network is short, since a surge and a lost site's viewers need thousands of connections at once.

## What we built

While an edge is in [panic](panic.md), a socket filter on its listener drops SYNs at random, so that about 0.2 a second pass for each viewer. It stays until callers have been within that rate for 2 s, and for 30 s after the panic at most.

| Way to turn callers away | Verdict |
|---|---|
| Accept, and answer 503 or reset | Not tried. The handshake is the cost, and a player that is answered at once dials again at once. |
| A short backlog, as for a short processor | Not tried. The kernel answers every SYN until the queue of finished handshakes is full, and in a storm few finish. |
| A firewall's rate limit | It needs privileges that an edge does not have, and cannot follow a panic. |
| **A classic socket filter** | It needs none, and an ignored SYN costs one packet. It has no memory, so the edge sets its share ten times a second. |

## The trials

There are 24 edges in 8 sites, and 6,000 viewers, two thirds of them stock. Each host passes 2,000 packets a second, and five edges are frozen for 4 s. Each row is one run on a busy machine.
All have [the budget for moves](budget-for-moves.md), and the mesh and ledger of 0.7.0. A share over 100% is viewers catching up.

| The door | Players | Segments sent in each 10 s afterwards, % | SYNs a second at an edge, at the end |
|---|---|---|---|
| It counts accepted connections | 0.7.0's | 29, 9, 15, 72 | 482 |
| It counts SYNs, during the panic alone | 0.7.0's | 62, 51, 88, 44 | 487 |
| The same, with the panic held for 30 s, and the send window deaf to queues | 0.7.0's | 67, 108, 141 | 77 |
| **It counts SYNs, and outlasts the panic** | With a budget, but for stock players' video | 57, 113, 144 | 78 |

**Counting accepted connections did nothing.** Of 700 SYNs a second, only about 50 were ever accepted, since callers gave up within the handshake. The door saw a crowd that was within its budget.
The kernel counts only the SYNs that a listener drops, so a tight door drops at least 5%, and works out the rate from those.

**The door ended the panic, and then opened to the same storm.** Keepalives got through again long before the players had all been served.

**A second sign of shortage failed.** We also shut the door when segments met a queue of 150 ms, which would have covered networks of three sites, where there is no panic.
Ten simulated cases of a crowd on a thin link then changed, most by making joiners late. We presume that they had been given a place at an edge whose door then ignored them.

## With the new mesh and ledger

These runs add slow links that are kept, composites in bundles, and an early form of the ledger's fixed peers. Each is one run, on a machine whose spare time all went to compilers.
The players' checker reports a late segment some seconds after it came, so part of each figure belongs to the 10 s before.

| Case | Segments sent in each 10 s afterwards, % | Late, % | On time again |
|---|---|---|---|
| Five edges frozen | 103, 100, 100 | 1.0, 0.6, 0 | In about 10 s |
| The same with 0.7.0's players | 103, 100, 100 | 0.7, 0.7, 0 | In about 10 s |
| No packets between nodes for 4 s | 100, 139, 99 | 21, 53, 0 | **In 10 to 20 s** |
| That, with a budget of 0.08 | 95, 142, 101 | 21, 57, 6 | In about 20 s |
| That, with 0.45 | 72, 161, 110 | 17, 62, 31 | In 20 to 30 s |
| Five edges frozen, at 1,600 packets a second, with the audience joining over 36 s | 48, 83, 107 | 3, 32, 27 | **Not in 30 s** |

In the first two, hardly any edge panicked, so the door is not what saved them. Fewer packets between nodes left room for the viewers who moved.

**A cut makes everyone dial.** An edge that is cut off answers 503, and stock players then hang up. All 250 of an edge must come back through a door that passes 50 a second, and then catch up.

**At 1,600 packets the door is not enough.** Calm takes 1,100 of them, and 530 SYNs a second take the rest even when they are ignored. With the audience joining over the usual 16 s, the storm began before any fault, in both runs.
An edge can end such a storm only by serving the players so that they stay, and its delay was 2 to 3 s where they wait for 0.8.

**We suspected the send window,** which gives way to a queue that SYNs have made. We had it forget what it had learnt whenever dials outweighed the video's packets. In a simulated cut, 81 to 86% of segments were still all that was sent 10 to 16 s later.
With the window made deaf by tunables, real edges at 1,600 packets stormed as before. So that change was not kept. What else holds those requests is not traced.

**Every limit was 0 after a cut.** An edge that comes back shares the others' limits while their links seem full, and one that does so reports none. Here all had come back at once. An edge that has only lost the feed now keeps its own.

## What holds the stock players' requests

We counted, in [the simulation](simulating-many-edges.md), how each request ended: answered, held by the edge, lost in the host's queue, or never let in. There were 24 edges with 250 viewers each, at 1,600 packets, and a fifth were stopped for 4 s.

The storm begins at a few fallbacks, whose queues fill 4 to 6 s before any edge panics, so the door comes late. Of the stock players that it then lets in, about a quarter get their segment. The rest are held or queued for over 800 ms, in equal parts.
Meanwhile the window's waits teach the edge that its link is thin, and its limit falls from 312 to 150. Repeated `POST`s of receipts take a third of the dials that pass.

`experiments/door_by_queue/knobs.patch` has what we tried. *By the queue* means that the door's share falls by 40% every 100 ms while the host has a queue, and otherwise rises by 15%, with or without a panic.
The *true* queue is the simulated host's, over 80 ms. The *seen* one is the least delay of the window's last three probes, over 40 ms. All 6,000 viewers were admitted in each run, which ends 16 s after the stop.

| Change | Late | Plain | Overdue at the end | On time after |
|---|---|---|---|---|
| None | | | About 2,700 | Over 50 s |
| In a panic, a stock player with no lease gets plain video after 250 ms, and playlists skip the replicas | 4,382 | 5,463 | 2,132 | |
| That, with the window always open and the ledger at its usual pace | 3,431 | 3,638 | 2,819 | |
| The door goes by the true queue | 3,847 | 21 | 851 | |
| That, with plain video after 300 ms at any time | 771 | 1,846 | 0 | 13 s |
| **By the true queue, with the window always open** | 29 | 0 | 0 | 3 s |
| By the seen queue | 4,678 | 247 | 1,394 | |
| That, with the window open while the door is tight: seeds 1 and 2 | 22; 1,696 | 0; 63 | 0; 155 | 2 s; over 16 s |
| That, but the window only leaves those waits out of the link's estimate: seeds 1 and 2 | 1,119; 534 | 116; 105 | 0; 0 | 12 s; 15 s |

We had expected leases to be what held the requests. They were not: the cure needs no plain video. It needs both a door that shuts within a few hundred milliseconds, and an edge that does not blame its link.

**None of this was kept.** With the last row's rules, 25 of the edge's other 912 simulations failed, nearly all on thin or shared links. A queue of video and a queue of callers look the same to the window, and they need opposite answers.
The next thing to try is a signal that only callers can raise, such as a queue while the edge sends far less than its stated rate. After a cut between nodes, no variant was on time within 16 s, though the best halved the late segments.
