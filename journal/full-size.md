# The final at full size

Runs of `final.toml` with 40 sites of 25 edge processes and 1.2 million real connections. No run gave a wrong answer or lost a
confirmed impression. The fight was with promise 4, on machines whose hosts take CPU away and whose links drop bursts. The
[last run](#run-10-the-full-size-collapsed), the only one over HTTPS with every segment crossing the network, lost that fight.

The machines were 8-vCPU AMD EPYC VMs on shared hosts, joined by a user-space tunnel. Until run 10, viewers ran on their site's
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

At first the full size could not be run this way. We planned three 4-vCPU VMs of edges and three of viewers for each site, about 980 vCPUs in all. Our supplier had no room: it refused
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

### Finding a layout

`bench/many_hosts` plays the rest of this page. Each VM runs edges of one site and plays the viewers of a VM of another, so its tunnel works both ways and
no VM idles. All had 4 vCPUs (Zen 5) and shared one certificate. These runs reach a full site's audience in 24 to 50 s. Each row is one run, and all had exact totals.

| Sites, and VMs a site | Change | Headline | Slowest 1% of the median segment, once all had joined | Plain | Late |
|---|---|---|---|---|---|
| 2 of 5 | None; TCP uses BBR | Over 1% plain | 590 ms | 18,591 | 0 |
| 2 of 5 | CUBIC | Over 1% plain | 588 | 10,450 | 0 |
| 2 of 5 | Paced to 150 Mbit/s an edge | 868 ms | 702 | 113 | 0 |
| 1 of 13 | None | 318 | 308 | 0 | 0 |
| 1 of 13 | 4 parts | 313 | 306 | 0 | 0 |
| 1 of 13 | The tunnel's queue raised from 2,000 packets to 10,000, as in all later runs | 289 | 283 | 0 | 0 |
| 1 of 13 | That, and 4 parts | 302 | 292 | 0 | 0 |
| 10 of 5 | Unpaced, with a silent site and then half the CPU taken from 13 VMs | Over 1% plain | 686 | 899,157 | 486,281 |

The first five are on c049b2e, and the rest on 230a29c. The seventh also has 657 findings of stale totals, because our timetable stopped its
cluster while the totals were being read. That mistake cost the run that should have followed it. In the last, 4,003 segments were late at the silence and
the rest after the CPU was taken.

**The tunnel is one thread, and it sets the headline.** With 5 VMs a site it ran for 0.6 to 1.1 s of every 2, to carry 6,000 segments out and 6,000 in. Here is one such VM
in the first run, over 7 s:

| The tunnel and the VM's network workers | Edges, without compositing | Compositing | Viewers and their checks | Idle |
|---|---|---|---|---|
| 11% | 8% | 3% | 7% | 69% |

By the processes' own counts, the VM's network agent took another 6%. So the network costs as much as the edges, or more, and compositing is a tenth of the work. That is why parts change nothing
here. With 13 VMs a site the median was 50 ms, but the slowest 1% jumped from about 110 ms to 240 and more as the site filled, even when the VMs dropped nothing.
We read that as loss between the VMs: a segment is one packet at this MTU, and TCP repeats a lone packet after 200 ms.

These runs also found a fault in the measurement. After a minute, a worker took any new reading of an edge's clock, even one that had waited in a burst. The first two runs'
waits may be off by up to 263 and 189 ms for some workers. A reading now ages, and only a better one replaces it.

Thirteen VMs a site would be 520, and past 256 our supplier's network delays the first packet to a quiet peer. So the full size had five a site, and we expected
it to miss 300 ms. We paced it, since that had removed the drops, and gave the silent site's viewers 15 VMs of their own.

### Run 10: the full size collapsed

`final_silent.toml` on bc6424e: 200 VMs of edges and viewers, 15 of viewers alone, three origins and a coordinator, which is 876 vCPUs. Edges were paced to 180 Mbit/s, and there were 420 workers.
The VM figures are the median VM's own, over 10 to 40 s near that time.

| Second | Viewers | Median wait, ms | Slowest 1%, ms | Late so far | Hedges a second | VM busy; stolen | The tunnel's thread, of a core |
|---|---|---|---|---|---|---|---|
| 8 | 290,000 | 207 | Over 1% plain | 4,918 | | 65%; 9% | About 50% |
| 40 | 300,000 | 85 | 207 | 8,273 | | 26%; 1% | 25% |
| 144 | 551,000 | 156 | 472 | 8,273 | 1,400 | 45%; 2% | 40% |
| 260 | 897,000 | 313 | Over 1% plain | 39,165 | 22,000 | 65%; 5% | 55% |
| 308 | 1,041,000 | 470 | | 186,836 | 25,000 | 72%; 9% | 65% |
| 348 | 1,138,000 | 3,947 | | 856,280 | 149,000 | | |
| 388 | 1,152,000 | Most plain or missing | | 6.8 million | 85,000 | 79%; 18% | 70% |

It stayed so to the end, and so it says nothing about the silent site. Seen from outside at second 408, the median VM was at 100%. One VM's profile there was 36% edges, 1% compositing,
19% viewers, and 39% the tunnel and the network workers.

| At the end | |
|---|---|
| Most viewers | 1,189,182, with 276,665 joins refused |
| Wrong bytes, events, preferences or sequence | 0, in 192 million answers, of which 41% were plain |
| Late or missing segments | 104,742,585, of 214 million due |
| Impressions | 113,028,013 acknowledged, 113,027,993 counted and 113,027,620 confirmed. Workers stop repeating 40 s after the end, with 393 unconfirmed. |
| Totals' lag | 242 s |
| Connections that viewers opened | 35.8 million, against 1.4 million for the 450,000 viewers of run 11 |

The machines ran out, sooner than ten sites had suggested. At 870,000 viewers a VM was busier than it had been with 38% more viewers in the run of ten sites. The viewers' own processes were dearer too,
by half, so we think that 876 vCPUs were sharing physical cores. A wider network's keepalives and replicas add to it, and we did not separate the two.

But promise 4 says that overload brings plain segments or refused joins, and here it brought late video. We see two reasons in the product, and have mended neither, since no machine time
was left to test a cure:

1. **Edges went on admitting.** Video was late from 630,000 viewers on, and they took 560,000 more. An edge judges by its own loop and sockets. Our reading is that these 4 KB bodies
   left the socket at once and queued beyond it, and a plain segment is no smaller. A signal from the viewers' side is missing, such as how late their next requests come.
2. **Hedges past the deadline have no budget.** That is what keeps a lone viewer under 2 s. When all are late, most hedges are a new TLS connection over the same full network, and
   one that wins needs a new standby too. Deliveries fell from 520,000 a second to 340,000 as hedges rose sixfold, and never recovered.

Two smaller things. The opening, 300,000 joins in 5 s, made 8,273 segments late and had 72,823 joins refused; at the same rate a site, runs of 10 and 15 sites had none late. And
some of the 1,749 findings about impressions were segments with an overlay and no receipt. In that code an overlay lacked a receipt only before the session's first receipt, and these viewers
start at the newest segment. So their joins were a member's sixth or later, after earlier ones had timed out, and ended a session while one of its replicas took over 200 ms to answer.
Such a join then forfeited every segment that existed. We reproduced that in the simulation and [removed the rule](member-limit.md#what-changed-on-the-way). The run itself has not been repeated.

### Runs 11 and 12: what the same VMs could carry

Run 11 used the cluster that had just collapsed, without a restart: all 1,000 edges were healthy once the viewers had left. Both are shortened finals on bc6424e with 450,000 viewers, a goal, and the
busiest site silent for 16 s.

| One run each | Run 11 | Run 12 |
|---|---|---|
| Network | 40 sites of 25 edges, 5 VMs a site, at 3/8 of the density | 15 sites of 25 edges, 13 VMs a site, at full density |
| Segments, pacing and length | 4 parts; 180 Mbit/s; 90 s, with the audience arriving evenly over 40 s | Whole; 350 Mbit/s; 170 s, with the final's opening |
| Half the CPU taken | No | From 49 of 195 VMs, for 60 s |
| Violations | 0 | 0 |
| Impressions acknowledged, confirmed and counted | 16,648,324 each | 33,312,974 each |
| Headline | 356 ms | 623 ms, when the CPU was taken. Before that, segments at the peak had 259 to 376, and one had 526. |
| Displaced viewers, and their longest wait | 15,066; 1,208 ms | 36,236; 1,361 ms |
| Longest wait for video | 1,208 ms | 1,518 ms |
| Plain segments; refused joins | 6; 68 | 17,370, all after the CPU was taken; 144 |
| Bystanders hurt | 59,931 | 47,700 |
| Median VM busy, as it saw itself; of which the tunnel and the network agent | 34%; 13% | 29%; 13% |
| From outside: median and busiest VM | Not read | 45 and 65% |
| Bound on the clocks' error | 29 ms | 80 ms |

The refused joins all came while the site was silent or just after. Run 11 began 1.6 s late, so its silence came that much before its announced time. The CPU was taken by a real-time process on each core,
10 ms in every 20, so edges, viewers and the tunnel all lost it.

So a loss of half the CPU makes no video late where hosts have room, and makes much of it late where the tunnel already needs half a core. Neither 300 ms nor 150 with parts was met beyond one site.
Nothing past 1.2 million was tried: the network had already broken.

## Arithmetic for larger audiences

| Audience | Cores in all, 40 sites | What limits it |
|---|---|---|
| 1.2 million | 440 | Compositing |
| 12 million | 1,640 | Writes. 1,000 machines need two cores each, and 2.4 Gbit/s in the burst. |
| 60 million | 6,400 | Writes, files and links: 60,000 connections and 12 Gbit/s in the burst on each of 1,000 machines |
