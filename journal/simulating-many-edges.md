# Simulating hundreds of edges that are short of packets

**Problem.** [The collapse at full size](why-it-collapsed.md) took 240 hosts to see. One machine can show it with 24 real edges, but those are too few for searches and redials to fan out, and a run needs most of the machine.
Our simulations could not show it at all: their messages were free, their links never had to be dialled, and none had more than a few dozen edges with viewers.

## What was built

`tests/many_edges` runs the product's own code from the mesh's links upwards, on one seeded clock.

| Real | Stand-in |
|---|---|
| `mesh` and `mesh_link`, with their dials, time-outs and queues. `rpc::mesh_network` is the seam. | TCP and TLS: SYNs, handshakes, delayed acknowledgements, repeats with Linux's timers, `TCP_USER_TIMEOUT`, FINs and resets, each as a packet |
| The feed, relays, gossip, health, the session store, placement, load control, the send window, composites' exchange, delivery and the router | The HTTP server, disks, and drawing, which takes 215 µs a composite |
| Three origins' shipping, totals, load tables and keeping of the map, from an empty map on | etcd and sealing. There are no status reports, witnesses, ads or parts. |
| The C++ player, as a module player and as a stock player | |

A host passes a fixed number of packets a second, with a queue of 200 ms. A packet is charged to the node that sends it, or to the edge that a viewer sends it to, as in the trial on one machine. Origins have no limit.
Messages between nodes cost no processor time. The MTU is 60,000, as in the full run, so a write is one packet.

We weighed a model of the links' rules, written in the test. It would have been quicker, and wrong as soon as the rules changed. The seam cost 40 lines.

Every segment is checked for its number, its overlay and promise 2. The totals are checked each second against what was confirmed and sent, and for each sponsor at the end.

### The table's columns

| Column | Meaning |
|---|---|
| `sent%`, `plain%`, `late%` | Of the segments that the admitted viewers wanted |
| `overdue%` | The most viewers who were waiting for a segment that was already late |
| `totals_s` | The oldest that the totals were |
| `messages`, and `health` to `other` | What the mean edge sent to other nodes in a second, in all and by channel. `origin` is the mean origin's. |
| `links`, `most_links`, `dials` | The mean edge's links, the most that any had, and the mean edge's dials a second |
| `node_pk`, `view_pk`, `drop%` | Packets offered to the mean host in a second, and the share that it dropped |
| `view_dials` to `lapsed` | For the mean edge, a second: viewers' dials and hedges, displaced viewers, placement's asks and moves, and rounds whose leases had lapsed |
| `no_feed` | The most edges that lacked the feed |
| `viewers`, `places`, `limit` | The mean edge's admitted viewers, the places that it holds, and its limit |
| `panic%`, `door%`, `window_kb` | The share of the edges that are in panic, the share of SYNs that they let in, and their mean send window |

## Is it like the real thing?

These are the rules of 0a10ac17, with nothing added but the seam, at the size of [the trial on one machine](why-it-collapsed.md#on-one-machine): 8 sites of 3, with 250 viewers each. Nothing was fitted.

| | Real processes | Simulated |
|---|---|---|
| Calm: messages, and packets between nodes, for each segment | 2.2, 3.4 | 2.7, 3.6 |
| Calm: a viewer's packets for each segment | 6.5 | 5.6 |
| Calm: viewers' dials an edge | 3 | 3.3 |
| Health messages before and long after a fault of 4 s, if it recovers | 80, 190 | 80, 174 |
| Five edges frozen for 4 s | It collapses at 2,000 packets a second, and not at 3,000 | It collapses at 1,800, and not at 2,000 |
| Collapsed: segments sent, the limit, and viewers' dials | 10 to 25%, 3 to 27, 509 to 675 | 19 to 22%, 30 to 39, 191 to 244 |

So it is somewhat kinder than real processes, whose cores were also full once they had collapsed. A run that just passes here says little.

## It collapses on 0.7.0's rules

That is 0a10ac17 with the seam. There are 200 edges in 20 sites, with 30 viewers each, on hosts that pass 650 packets a second, of which the calm load offers 66%. The seed is 1.

| 200 edges | Segments sent | Messages | Mesh dials | Asks, and moves | The most links | An origin's messages | Totals' age |
|---|---|---|---|---|---|---|---|
| Calm | 100% | 233 | 0 | 0, 0 | 82 | 247 | 2 s |
| 0 to 10 s after a fifth were stopped for 4 s | 30% | 581 | 30 | 18, 0.2 | 106 | 1,015 | 12 s |
| 0 to 10 s after packets between nodes were cut for 4 s | 29% | 588 | 45 | 28, 0.1 | 107 | 1,355 | 15 s |
| 10 to 16 s after two sites and an origin came back from 30 s of silence | 27% | 703 | 45 | 17, 0.7 | 140 | 1,691 | 77 s |
| 500 packets a second, and no fault | 32% | 518 | 91 | 16, 0.1 | 88 | 2,504 | 25 s |

These show what 24 edges cannot. The mesh dials 30 to 91 times a second, against 7 to 14 with 24 edges and 155 at full size. A move costs up to 280 asks, and lapsed groups fall on the origins.
As at full size, the ratchet turns before any fault: health messages rose from 80 to 100 in the calm, after a few edges had briefly filled their queues.
No answer was wrong in any of them. Given packets again, the network that had lost two sites counted its 116,522 impressions exactly.

With 100 viewers an edge and 1,200 packets, the stop brought 54 asks and 0.6 moves a second, 59 dials, and a limit of 38 where it had been 123.

## What each change gained

Each column adds to the one before it. These are single runs of seed 1, in which a fifth of the processes stop for 4 s. A run that has half of its viewers overdue 16 s after the fault counts as collapsed.

| | 0.7.0 | Panic, kept links, bundles and relays' budgets | Searches' budgets, firm limits, the door and players' budget | Fixed peers, gateways and rounds on keepalives |
|---|---|---|---|---|
| **24 edges with 250 viewers, at 1,800 packets** | | | | |
| Calm messages | 385 | 282 | 272 | 171 |
| Of those: health, ledger, composites | 90, 127, 110 | 94, 128, 1 | 88, 125, 1 | 40, 73, 1 |
| Segments sent 10 to 16 s after | 22% | 11% | 72% | 99% |
| Plain then | 11% | 0.7% | 0 | 0 |
| Messages then | 397 | 527 | 848 | 180 |
| Mesh dials then | 12 | 0.2 | 0 | 0 |
| Asks in the first 10 s after | 39 | 19 | 0.5 | 2.9 |
| Outcome | Collapsed | Collapsed | Collapsed | 0.1% late by then |
| **200 edges with 30 viewers, at 650 packets** | | | | |
| Calm messages | 233 | 201 | 210 | 122 |
| Messages in the first 10 s after | 581 | | 526 | 149 |
| The most links | 106 | | 124 | 81 |
| Outcome | Collapsed | | Collapsed | On time within 10 s |
| Two sites and an origin are silent for 30 s | Collapsed 10 s into it | Collapsed 20 s into it, as shards moved | | None late, with seed 3 |

Each step removed its own loop: dials, then asks, and then the ratchet. **None of them ended the collapse until the last,** since the packets that one saved went to the loops that were left.
We did not run the last step without the others, so this does not show that it would have been enough.

With unlimited packets, 24 edges with 1,200 viewers each sent 170 to 193 messages a second once they had settled, which is about what they send with 250. While 75 viewers a second joined each, they sent 820.

## What still feeds on itself

- **Stock players on a host with little room.** At 1,600 packets, of which the calm load needs 60%, the stop left them late for over a minute. After a cut between nodes at 1,800 it took 25 to 33 s, and at 2,400 under 10 s.
  An ignored SYN costs such a player its 800 ms, and it then tries its next URL. So about 20 viewers a second arrive at each edge, and each needs a place and a lease. The send window falls from 1,900 KB to under 200, and holds the answers of some who did get in until they hang up too.
- **A cut between nodes makes every viewer hang up.** Each edge thinks that it alone is cut off, and answers 503, although it is in panic.
- **Stock players never go home,** so their rounds go on passing through gateways. A minute after the stop, the ledger of 200 edges still sent 62 messages where it had sent 46.
- **Twice the load can start the same storm.** Offered to 24 edges at 1,800 packets, 16 s after the stop, it left 77% of the admitted viewers overdue, and 55% still 16 s later. An earlier build took the crowd with none late, with no stop before it.
- **Joins have no budget.** They bring calls of their own: with 16 joins a second at each edge, the ledger sends about 210 messages. A crowd that does not fit brings 20 to 25 asks a second.
- **Links after a lost site.** While shards move away and back, the busiest edge has both sets of peers: 97 links, and 102 when a tenth of the hosts then froze.

These guesses at the first of those were wrong, or not enough. Each is one run.

| Tried | Result |
|---|---|
| Seats ignore the estimated rate of the link | No change after the cut |
| That, and the send window is always open | After the cut, an early build recovered in 36 s, where it had not. On the later one it did nothing for the stop at 1,600. |
| Stock players' repeated POSTs keep a budget | No change |
| Playlists get no 503 during a panic | No change |
| The door lets in 0.08 dials a second for each viewer, and not 0.2 | On time within 10 s with seed 2, and still late with seed 5. No quicker after the cut. |

Sends to the node itself count as messages, here and in the metric: about 10 to 14 a second in the calm.

## A seed does not always replay

The stories with a stop gave the same counts in each of three runs. The one with a cut did not: one program gave 26,586 late segments twice and 26,479 once, and its messages a minute later were 1.18 or 1.21 times the calm rate.
The runs that we compared part 10 to 16 s after the cut. We suspect a loop over a hash table whose order depends on addresses, and have not found it.

## What it costs

A simulated second of 200 edges takes 1 to 2 s of one core, and 24 edges with 250 viewers take 0.35 to 0.7 s, on a machine that was running much else. The profile is flat, and mostly misses of the cache.
Keeping the world's events by the millisecond took 23 s down to 20, and huge pages and a larger cache in the allocator took that to 14.
So 1,000 edges with 1,200 viewers each are out of reach: CI has many edges with few viewers, and few edges with many.
