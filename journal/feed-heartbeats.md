# Telling a fresh heartbeat from a stale one

**Problem.** An edge may hold a viewer's request only while it knows that the feed has nothing newer. Heartbeats
reach it through a relay, and sometimes through a neighbouring site. They also wait in the socket buffers of a
frozen process, and go round between two sites that are cut off together. Clocks are not synchronised.

**Chosen.** A node asks for heartbeats with a pulse that carries its monotonic clock. From the pulse, the sender
knows how far ahead that clock is *at the least*, and writes the time of the origin's word in the receiver's own
clock. Every delay makes the estimate older, never younger. The price is that a heartbeat looks a whole round
trip old when it has travelled half of one.

## What was tried

On the simulated network: 6 sites of 6, the fault at the site 68 ms from the origins, the worst of 200 seeds.
A *lapse* is any running edge not being current. `experiments/feed` has the program (target `feed_fault_table`)
and each loser as a patch against the commit that added it.

| Design | Result |
|---|---|
| Trust a heartbeat's arrival (`trust_arrival.patch`) | Wrong. On all 12 seeds a woken site and a pair of cut-off sites called themselves current. |
| Connect to a neighbour only when the origins are lost (`neighbour_on_demand.patch`) | Lapses in 185 of 200 runs, up to 175 ms, before counting any TLS handshake. A segment took 775 ms. |
| Relays beat on their own 200 ms timer (`fixed_tick.patch`) | Each hop adds up to a period. Lapses in 9 runs without origins, 2 with a frozen relay, 1 with a dead one. |
| A standing neighbour, and relays beat when an origin's word advances (kept) | No lapse for any single fault. |

| Fault | Seal to last machine, ms | Runs with a lapse | Longest lapse, ms |
|---|---|---|---|
| None | 55 | 0 | 0 |
| Relay killed | 255 | 0 | 0 |
| Relay frozen | 250 | 0 | 0 |
| Origin frozen | 250 | 0 | 0 |
| Site loses the origins | 385 | 0 | 0 |
| Both relays and the next two frozen | over 1,000 | 200 | 660 |

The last two rows miss the aim of 300 ms. When both relays go at once, the site's viewers are sent to other
sites for a moment although their own machines are well.

## What failed

- **Patience.** The standby first waited 200 ms before asking for a segment, to spare the site a second copy. A
  frozen relay then cost 335 ms. One wait of 140 ms for everybody broke the frozen-origin test (270 against
  260 ms). It is 120 ms.
- **The first large segment.** Patience grew with the size of the bases already held, so the first one of 8 MiB
  was asked for again while on its way. One site of 25 on 8 cores made 65 requests, had 11 lapses, and served five
  segments over 2 s late. Heartbeats now name the size, and a node stays current while such a base is in transit:
  7 requests, no lapse, none over 2 s (but waits near 1 s, on a busier host). The test written for this found a
  second copy inside the site too, so the wait starts again once a site-mate has the base.
- **A starved host.** With 1,000 edges short of CPU, relay duty changed 14,081 times in one run: every machine
  blamed its relays, took over and dialled the origins. Silence now counts only in rounds that the machine itself
  began on time. The test for this first failed with 11 contacts against 10, because it also counted three seconds
  of recovery, in which a punctual machine rightly covers for a relay that is still frozen. It now bounds
  starvation and recovery apart.

**Not measured.** Bases over 256 KiB go down a tree of three branches instead of a star. That rests on arithmetic
(24 copies of 8 MiB through one link), since loopback cannot show the difference.

**A wrong clock.** An edge dropped an ended match's segments five minutes after its end by its own wall clock. The
independent check ran one edge two hours fast, and got 410 a second after the end. It now counts five monotonic
minutes from when it saw the end.
