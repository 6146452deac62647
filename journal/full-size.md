# The final at full size

Runs of `final.toml` with 40 sites of 25 edge processes and 1.2 million real connections. Every run that finished counted
each impression exactly and gave no wrong answer. The fight was with promise 4, on machines whose hosts take CPU away
and whose links drop bursts.

The machines were 8-vCPU AMD EPYC VMs on shared hosts, joined by a user-space tunnel. Viewers ran on their site's
VMs and outlived it. Round trips between sites were added in the mesh, not for viewers.

## First: what the network does to one site

30,000 viewers, `steady.toml`, the slowest 1% in 4-second windows of one short run each. Viewers land on any of
the site's machines, so with n VMs all but 1/n of their segments cross the tunnel.

| VMs a site | Pacing, Mbit/s an edge | Slowest 1%, ms | Viewers who failed over in 23 s |
|---|---|---|---|
| 1 | none | 542 to 822 (two runs) | 0 |
| 2 | 200 | 517 to 593 | 35 |
| 3 | none | 443 to 541 | 180 |
| 3 | 600 | 602 to 839 | 1,806 |
| 3 | 300 | 451 to 580 | 22 |
| **3** | **150** | **353 to 437** | **0** |
| 4 | none | 354 to 461 | 9 |
| 4 | 300 | 410 to 506 | 0 |

One VM is short of CPU. Several are short of network: the tunnel's queue holds 2,000 packets and drops the rest,
and carrying the traffic takes 1.4 cores of each VM. Pacing to about 1.2 Gbit/s a VM removed most of the loss,
but then the burst itself lasts 300 ms. So 100 ms was out of reach on these machines whatever the software did.

## The runs

| Run | Layout | Headline | Late over 2.3 s | Displaced, longest | Plain | Impressions |
|---|---|---|---|---|---|---|
| 1, squeezed to 150 s | one VM a site (46 in all) | collapsed | over 470,000 when stopped | | over 170,000 | not finished |
| 2 | three VMs a site (123) | 757 ms | 18 | 1,549 ms | 16 | 230,425,936, exact |
| 3 | the same | 679 ms | 9 | 2,599 ms | 2 | 230,424,519, exact |
| 4 | 125 VMs | 702 ms | 430 | 1,474 ms | 49 | 230,424,878, exact |

The site that is killed had six to eight VMs, since all its viewers' traffic then comes in through the tunnel.
Runs 3 and 4 had the clocks set and TCP's least retransmission timeout lowered to 60 ms. Without the first, run 2's
clocks differed by up to 647 ms inside a site, so trust only its `from_publish_p99_ms` of 585 (566 and 572 later).

## What broke

1. **Spilling for lateness started a cascade.** In run 1, sites that were 309 ms late lowered their bound and sent
   viewers to sites that were 240 ms late. But the lateness was compositing, which a viewer takes along. The
   moved viewers crossed the tunnel, the tunnel took the cores, leases lapsed, and more viewers failed over. By the
   peak most segments never came. A site now spills for lateness only when it is over 600 ms and the other is
   under 200. We did not run this layout again, so 300 ms on 40 machines was not reached: one site alone on such a
   VM takes 540 ms or more.
2. **Reading requests after the burst ate the player's patience.** `wait` was counted from the reading, up to 350 ms
   after the sending, so a 204 could come later than the 500 ms that a player allows. It is now counted from the
   viewer's last answer.
3. **A moved viewer could corrupt another's slot.** It had no request yet, and "no request" was also the name of a
   spare slot. Run 2 shows it as a single 429. The independent check found it.
4. **A lost SYN costs a whole fallback.** TCP repeats it after 1 s, and a viewer waits 0.9 s. The four late segments
   that run 3 printed were of viewers who heard nothing from two fallbacks in a row, as 37,000 dialled at once.
   (That kill also came 0.9 s before its announced time, in the middle of a burst.) The client now dials again
   after about 160 ms. In run 4 no segment was late at the kill.
5. **Not mended.** Run 4's late segments came 25 s after the kill (1) and 13 to 22 s after the site came back (429).
   Those that were printed had silence from their own machine and then from a fallback. When sampled in run 3, the
   VMs that dropped packets were mostly those whose hosts took most CPU away, so we suspect the tunnel again, but
   did not prove it. In each run over 200,000 viewers failed over from machines that were healthy.

We guessed that a shorter retransmission timeout would stop those false failovers. It did not: there were 226,000
unanswered requests before it and 249,000 after.

## Which is worse: too few cores, or the tunnel?

Runs 1 to 4 had left two suspects, so from here on each VM recorded its stolen time and its dropped packets every 2 s.
TCP's timeouts were left as they come. One bug was mended first: busy edges had been sending 204s early, a third as many as
segments, each answered by a new request ([burst-order.md](burst-order.md)).

| Run | Layout | Headline | Late over 2.3 s | Displaced, longest | Plain | Impressions |
|---|---|---|---|---|---|---|
| 10 sites, 180 s | one VM a site | 586 ms | 0 | 1,232 ms | 0 | 23,840,451, exact |
| 5 (d3fe32e) | one VM a site (49) | 1,612 ms | 133,418 | some never came | 14,220 | 230,410,315, exact |
| 7 sites, 80 s | two VMs a site, viewers by host | 330 ms | 0 | 817 ms | 0 | not recorded |
| 6 (a357127) | three VMs a site (125), viewers by host | 347 ms | 131,643 | 904 ms | 4,311 | 230,426,162, exact |
| **7** (c132f15) | four VMs a site (168), viewers by host | **216 ms** | **0** | 913 ms | 0 | 230,430,877, exact |

**One VM a site is enough until its host takes half of it.** A site used about 42% of its 8 vCPUs, viewers included. In run 5
three VMs lost 47 to 54% of their time for a minute or more, and the late segments that were printed came from two of those, and
from one that lost 40%. The viewers there are starved along with the servers. They time out and go to other sites,
through a tunnel that needs the same cores. We had given the biggest sites to the VMs that did best in a 3 s test of
speed. That was no guide: the very best was one of the three.

**So we wanted several VMs a site, without the tunnel.** A join is placed on the maker of its combination while that has
room, and the maker is a pure function of the choice. `rehearse-worker --host` therefore plays each viewer on the host
where it will probably be placed. We also considered handing a viewer from one worker to another after its join, which
would be exact, but needs a channel between workers and delays the first segment.

The median wait fell from 159 to 63 ms, and viewers who had moved before the kill from 63,484 to under 2,000. Run 6 had
no violation and no plain segment through the surge, the goal, the kill and the restart. Then, at second 496, one VM of
the 125 began to drop packets, 562,227 in all, after losing 50 to 61% of its time since second 492. The late segments
that were printed were of its site's viewers. Twelve other VMs passed 50% at some moment and came through.

That was 16 s after the killed site came back, as in run 4, and viewers start to drift home after 15 s. We suspected
those moves. But that VM's edges had moved nobody, and no other VM was in trouble. We have not ruled out a link.

No server can help viewers whose own host has stopped carrying their packets, so run 7 changed the hardware: a fourth VM
for each site, and a fifth for the big ones. It kept every promise, through the return and the drift home too, with a
headline under 300 ms. But no VM lost over 45% of its time in it, so it does not show that four VMs would have survived run
6's host. It is one run, and we did not repeat it. There were still about 3,500 moves before the kill, with no fault.

100 ms was not reached. The slowest 1% waited 70 ms at a quarter of the audience, and about 200 ms at the peak.

## Again, on quiet hosts, with the new burst

These runs came after writes were put before compositing ([burst-order.md](burst-order.md)). The hosts had changed too: every
VM was a Zen 5 (EPYC family 26), and none lost over 1% of its time in any 2 s of runs 8 and 9. They still differed: a 1 s
loop on all cores took twice as long on some as on others.

First, one site of 30,000 viewers in `steady.toml` for 40 s, with the old and the new program in turn. The new one was a
draft of 6bdfc2d. Each cell is the headline and the median, in ms.

| VMs a site | Old (af1d6ec) | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| 1 | 321, 156 | 283, 121 | 232, 120 | 255, 106 | 198, 102 | 188, 87 |
| 2, viewers by host | 156, 65 | 120, 54 | 144, 60 | 166, 62 | 165, 68 | 171, 61 |

**That does not separate the programs.** The new headline is lower in three pairs of six. Its median is lower in five, but
the lone VM got steadily faster through the series, which favours whichever ran second: the old program's own CPU time fell
from 64 to 44 s, with no stolen time. Composites for each combination did fall, from 1.004 to 1.012 down to 1.002 to 1.004.
Since the old program took 550 ms on one VM before and 198 to 321 here, credit what follows mostly to the machines.

Then `final.toml` in full, once in each layout, on 6bdfc2d. The site that is killed had eight VMs, and only its edges were
paced, to 400 Mbit/s. The three origins and the coordinator each had a further VM of 4 vCPUs. There were 250 workers, placed
by host. The kill and the restart came within 15 ms of their announced times. In run 8 the eight slowest VMs in that loop
went to the killed site, and the fastest to the next biggest; run 9 took them as they came.

| | Run 8: one VM a site (47) | Run 9: two VMs a site (86) |
|---|---|---|
| Violations, plain segments, refused joins | 0 | 0 |
| Impressions acknowledged, confirmed and counted | 230,425,464 each | 230,427,734 each |
| Headline | 356 ms | 261 ms |
| Wait: median, 99th and 99.9th percentile, longest | 96, 293, 418 and 1,269 ms | 58, 187, 337 and 1,321 ms |
| The worst site's 99th percentile | 446 ms | 347 ms |
| Displaced viewers, and their longest wait | 37,330; 1,269 ms | 37,332; 935 ms |
| Bystanders hurt | 166,592 | 30,884 |
| From a join to the first segment, 99th percentile | 228 ms | 136 ms |
| Moves before the kill | 0 | 1,087 |
| Totals' lag | 3.0 s | 2.8 s |
| Composites for each combination | 1.021 | 1.024 |
| Server CPU and memory, etcd apart | 26,213 s; 30.1 GiB | 26,395 s; 29.9 GiB |
| CPU just before the kill, from outside: median and busiest VM | 46 and 59% | 28 and 42% |
| Packets dropped in the VMs | 939, on two | 12,350, on seven |
| TCP retransmissions | 52,227 | 1,331,251 |
| Bound on the clocks' error in a wait | 11 ms | 23 ms |

**One VM a site kept every promise, but 300 ms on 40 machines is still not met.** Run 8 had 47, and 356 ms. At the peak a
typical segment's slowest 1% waited 289 ms before the goal, 316 after it, and 334 while the site was down. A viewer counts
as a hurt bystander after one wait over 300 ms, so that figure is mostly the ordinary tail. The viewers' processes took
7,891 s of CPU on the same cores, and their loops were up to 40 ms behind at the 99.9th percentile.

Two VMs a site brought the headline under 300 ms, but not the 99.9th percentile or the worst site. The tunnel is the suspect
again: 29 VMs each retransmitted over 10,000 times, mostly in pairs that shared a site. Neither run met a host that took
half a VM away, so neither shows that such a layout would now survive run 5's or run 6's.

Run 8 missed the 1,200 ms goal for displaced viewers. The four that it printed had been sent on by their first
fallback to a machine of a third site, s26. That held them through three 204s and then redirected them to the fallback again,
which served them within 25 ms. The times fit a missing lease. An edge sends such a viewer on after 400 ms, but looked only when a request came or a
refresh failed. These viewers' requests also lasted 400 ms, so the second came just short of the limit and began a whole new
refresh. A timer now ends it on time. That is our reading of the trace, and no full-size run has had the change.

## Density

Sites of 4 machines with 12,000 viewers each, on one VM with their viewers. Twice, at 40 sites, service stopped
in the ramp (at 0.9 and 1.5 million viewers) with the servers' logs quiet, and then failovers swamped the tunnel.
The load generator was stuck in `connect()`. These hosts have 16,384 ports. Linux searches the even ones first,
which turns slow past 8,192 connections to one address, and each join also leaves a port in TIME_WAIT. The client now
asks for the whole range, and such a host needs `net.ipv4.tcp_tw_reuse=1`.

With both, 19 sites held 912,000 viewers with no violation, no failover and exact totals, but at 671 ms. The
median was 167 ms. The viewers' processes used nearly as much CPU as the servers, on the same 8 vCPUs. We did
not repeat it on 40 sites, or separate the two.

On the Zen 5 hosts we tried whole sites of 25 machines at the default cost: `steady.toml --density 10` for 90 s, on 6bdfc2d.
Each edge had a VM to itself and its 12,000 viewers, unpaced. Each row is one run.

| Sites | vCPUs a VM | Viewers | Headline | Median | Impressions | Moves | Most stolen time | CPU from outside: median, busiest |
|---|---|---|---|---|---|---|---|---|
| 1 | 4 | 300,000 | 241 ms | 63 ms | 12,306,615, exact | 218 | 3% | 16 and 29% |
| 3 | 2 | 900,000 | 543 ms | 138 ms | 36,925,015, exact | 85 | 23% | 32 and 52% |

Neither had a violation, a plain segment or a refused join. The viewers' processes again used as much CPU as the servers: 456 s
against 418, and 1,140 against 1,209. In both the median crept up at a constant audience, from 62 to 68 ms and from 132 to 154
in 44 s. The likely cause is that viewers who change their choices are no longer on their maker
([placement-by-combination.md](placement-by-combination.md)). We did not confirm that, or see where it stops.

## Over HTTPS, with viewers on other hosts

The full size was not run this way. We planned three 4-vCPU VMs of edges and three of viewers for each site, about 980 vCPUs in all. Our supplier had no room: it refused
four requests for 28 vCPUs, and gave three VMs of the five in the next. So there is only a trial of one such pair, on d171adf: 8 edges on one VM,
9,600 viewers on another, one certificate, `steady.toml` for 50 s at cost 333, which is a third of a site's compositing. Each column is one run. Neither had a violation, and totals were exact.

| | Whole segments | 4 parts |
|---|---|---|
| Headline, which fell in the ramp of 860 joins a second | 1,104 ms | 1,445 ms |
| The slowest 1% of each segment, once all had joined | 225 to 400 ms | 209 to 587 ms |
| Joins refused | 69 | 3 |
| The edges' VM, busy: in the ramp, and afterwards | 84%; 19 to 27% | 73%; 22 to 29% |
| Of which the tunnel | 14%; 4 to 5% | 12%; 4 to 5% |
| Its TCP retransmissions in 5 s, afterwards | 224 to 2,284 | 2,117 to 8,481 |

The CPU is as the VM saw it. Parts did not help, which suggests that the time goes on sending 53 MB through the tunnel, and not on compositing. So this layout would miss both 300 and 150 ms, and
needs more VMs a site. The worker's loops were up to 126 ms behind, and the waits include that.
