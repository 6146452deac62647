# HD, and ten times the viewers an edge, across a network

## The questions

Both were written down before any machine was borrowed. One machine cannot answer them, for two reasons. On loopback a sender's core also does its receivers' share of TCP,
and nothing is ever lost or delayed. And the viewers of five full edges need more cores than the machine has left.

1. What does one core carry in HD across a network, and does `touchline plan` predict it? Is a site's loss survived at that load? The scenario is `bench/many_hosts/hd_silent.toml`.
2. Do edges with 12,000 viewers of 4 KB stand-ins keep every promise through the join burst and a silent site? The scenario is `bench/many_hosts/dense_silent.toml`.

The smallest network that promises to survive a lost site with room to spare has five sites. The first question needs one edge in each, and the second two, so that a site has a relay.
The control is the lean server, on the same machines with the same audience.

## The machines

There were 29 virtual machines with AMD EPYC processors: ten of 4 cores for edges, fifteen for viewers, three for origins, and one for the coordinator. Every packet between two of them passes through a tunnel that runs
on their own cores, with an MTU of 60,000 bytes. So bytes cost less in TCP and more in the tunnel than on a real card, and one machine sends only 4 to 7 Gbit/s. Each row is one run, on fe27b6cf.

## HD

| Server, and the link | Offered; admitted before the fault | Headline, ms | Late | Displaced viewers' longest wait, ms |
|---|---|---|---|---|
| The control, whole segments, no fault | 1,500; all | 1,072 | 0 | |
| Whole segments, 4,000 Mbit/s stated | 1,500; all, after 12 refusals | 1,488; about 950 before the fault | **1** | 1,853 |
| Five parts, 4,000 Mbit/s stated | 2,500; 1,750 | 323 | 0 | 572 |
| Five parts, no rate stated | 4,000; 2,770 | 1,745 | **7** | 481 |

No answer was wrong or plain, and every total was exact. The rate of 4,000 was chosen from the control's bursts.

- **`touchline plan` predicts the link's limit.** It gave 365 viewers an edge, and the edges admitted 350. They then carried 440 each through the silent site.
- **It does not predict the processor's.** A viewer cost the loop 1.1 to 1.6 ms, where its default, from loopback, is 0.8. So one core admits about 550 here and not 1,000. Two edges that were watched carried 810 and 830 after the fault,
  which is about 5 Gbit/s. The link and the core were then both near their ends, so this does not say which would have given way first.
- **Whole segments wait as long as the control's,** since the burst is the link's. Parts cut that to a third, with more viewers.
- The slowest segments of both runs with late video came as the silent site returned, at 70 s. The cause was not traced.

## 12,000 viewers an edge

| | The control | Touchline Edge, two threads an edge |
|---|---|---|
| 120,000 join in 20 s | All got in | **144,298 refusals.** 59,000 were in at 20 s, and 98,000 at 52 s. |
| Median wait; slowest 1%, ms | 123; 973 | 106; 419 |
| Late | 0, with no fault | **152.** The displaced waited up to 2.9 s. |
| Wrong answers | 0 | 0, and 3.8 million impressions were exact |

The control has one thread for each edge, and each host composites for itself, which is why its tail is longer.

**Admission had a trap that loopback had not shown.** It divided time that no viewer causes among those who were watching. With 1,000 viewers an edge read 0.28 ms for each, and with 14,000 it read 0.055.
One edge read 0.4 ms while it refused a crowd. Its limit fell to 1,760, it sent viewers away, and so the rest looked dearer still. It stayed there for 30 s with half a core idle.

**The limit on open files binds too.** After the fault, the edges that were watched sat at 19,600 connections, which is all that a limit of 20,000 files allows.
