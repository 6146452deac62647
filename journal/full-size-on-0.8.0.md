# The whole final after the redesign: where the time goes

**The questions,** set before the runs:

1. On 36 hosts: do the budgets hold in sites of 25 real edges with 1,200 viewers each, and have bundles lengthened the typical wait?
   One machine can play that many edges, or that many viewers an edge, but not both. This run also tries the scripts before they hold 240 hosts.
2. On 36 hosts again: do the viewer loops' halves and the judging of starved machines hold where time is really stolen? A fault in them would waste the large run.
3. On 240 hosts: does the main job now run to its end with 1.2 million viewers, through the loss of two sites and the leading origin, and where does its time go?
   [Release 0.7.0 collapsed there](full-size-on-0.7.0.md), and only that size shows what grows with the number of edges.

## Two runs on 36 hosts

Both played `final_silent.toml` with two thirds stock players, 6 sites of 25 and `--duration 150`: 180,000 viewers, and one site silent from 117 to 133 s. Each was played once, on different
shared VMs of 6 vCPUs, and the second had slower processors. So compare their counts, and not their times.

| | 078c5103: the budgets alone | b678ba97: with the loops' halves, and starved machines judged |
|---|---|---|
| The limit for an edge's burst, ms | 43 | 51 |
| A burst in calm: half, 90%, 99% and all of the edges, ms | 90 / 120 / 150 / 150 | 110 / 140 / 180 / 190 |
| A segment in calm: typical and slowest 1%, ms | 41, 155 | 62, 176 |
| The same as the site goes silent | 61, 1,909 | 77, 215 |
| Late, apart from stalled viewers; and those | 1,446; 12,348 | 1; 935 |
| Plain | 4,036 | 58 |
| Joins refused, with room for them | 310 | 666 |
| A join: typical and slowest 1%, ms | 122, 288 | 275, 613 |
| An edge's messages a second: first joins, calm, after a goal | 414, 221, 328 | 271, 206, 215 |
| Impressions | 9,622,462, exact | 9,614,594, exact |

- **Bundles had not made the typical wait 70 to 90 ms,** as runs on one busy machine had suggested.
- **One host made all of the first run's late segments.** From 114 s it lost half to two thirds of its time. Its edges' delay read only 0.14 to 0.32 s for 8 s, so they took displaced viewers, and one
  grew from 1,261 to 1,620. They shed viewers ten seconds later. Once nearly empty they looked well, and one's limit climbed from 89 to 1,022 while it was still starved.
  That is why [a site now judges its machines](slow-machines.md) by how much time they lose.
- The second run's worst host was not as bad for as long, so the fall in late segments is only partly the change's.
- Sharing envelopes cut the messages of joins and of a goal's changes, and cost a join 150 ms.

## The whole final

**The main job ran to its end with 1.2 million viewers, and did not collapse.** All 229,787,965 impressions were counted once, and the totals were never over 5 s old.
**It missed the headline and the good share, gave five wrong playlists, and was still getting worse when it ended.**

This is one run of commit 76db44fb, on 10 January 2027, with the control straight afterwards on the same hosts. The hosts and commands were [those of 0.7.0's run](full-size-on-0.7.0.md#how-it-was-run): 240 shared VMs of 6 vCPUs,
each with four or five edges of one thread and 5,000 viewers, and every packet through a tunnel on the same cores. They were other VMs, and 0.7.0 was not played on them.
`bench/many_hosts/time_table.py` made the tables. The limit is an edge's sends and composites on one core, timed on the coordinator before each run, so it varies with that host.

Figures with slashes are when half, 90%, 99% and the last had finished, unless their row says otherwise.

| | first joins, 0 to 10 s | calm, 380 to 390 s | goal, 390 to 400 s | isolate, 420 to 430 s | end, 530 to 540 s | The control: first joins, 0 to 10 s | The control: end, 110 to 120 s |
|---|---|---|---|---|---|---|---|
| Viewers | 299,065 | 1,199,941 | 1,199,935 | 1,199,916 | 1,199,890 | 300,000 | 1,200,000 |
| **A burst, from the site to 99% of an edge's viewers, ms** | 60 / 120 / 290 / 2,300 | 120 / 160 / 929 / 1,160 | 144 / 244 / 2,300 / 3,986 | 170 / 670 / 2,310 / 3,447 | 170 / 1,040 / 1,527 / 2,300 |  |  |
| **The limit: an edge's sends and composites on one core, ms** | 17.5 | 35.7 | 35.9 | 35.1 | 30.1 | 24.8 | 40.9 |
| Times the limit, for the middle edge | 3.4 | 3.4 | 4.0 | 4.8 | 5.7 |  |  |
| Upload to seal, ms | 18 | 20 | 22 | 22 | 29 | 10 | 9 |
| Seal to site, ms | 27 / 52 / 96 / 96 | 23 / 34 / 48 / 48 | 25 / 34 / 50 / 50 | 25 / 35 / 46 / 46 | 27 / 37 / 154 / 154 |  |  |
| A segment: typical and slowest 1%, ms | 31, 280 | 72, 600 | 81, 631 | 93, 1,172 | 112, 1,257 | 26, 126 | 63, 236 |
| A first segment: slowest 1%, ms | 8,001 | 5,427 | 6,960 | 19,016 | 11,795 | 1,257 | 592 |
| Age of the totals: typical and worst, s | 2.7, 3.9 | 2.4, 3.9 | 3.4, 4.9 | 3.4, 4.5 | 3.7, 4.2 |  |  |
| Segments late, late at the viewer, and plain | 24, 24, 6 | 33,261, 33,153, 8 | 67,419, 55,806, 14 | 17,153, 14,050, 86 | 62,501, 57,420, 48 | 0, 0, 0 | 0, 0, 0 |
| **From the upload until 90% of edges had finished, ms** | 189 | 204 | 291 | 717 | 1,112 |  |  |
| An edge's loops ran, % of a core | 17 | 17 | 18 | 20 | 23 |  |  |
| They waited for a core, % | 13 | 22 | 20 | 19 | 20 |  |  |
| They slept: for the feed, composites, the window, or having finished, % | 70 | 60 | 62 | 61 | 56 |  |  |
| Its other threads ran, % | composite 7, disk 1 | composite 16, disk 1 | composite 15, disk 1 | composite 7, disk 1 | composite 5, disk 1 |  |  |
| The kernel's share of its processor time, mostly sending and reading, % | 26 | 25 | 24 | 24 | 22 |  |  |
| **Why the last were last:** the first half, the last tenth and the last 1% |  |  |  |  |  |  |  |
| Time stolen from their hosts, % | 6, 36, 62 | 5, 21, 23 | 5, 24, 37 | 7, 15, 28 | 8, 14, 22 |  |  |
| Their loops waited for a core, % | 9, 26, 40 | 19, 35, 46 | 17, 30, 38 | 15, 30, 45 | 17, 29, 39 |  |  |
| Their viewers | 306, 285, 170 | 1,213, 1,042, 1,129 | 1,267, 914, 941 | 1,317, 1,257, 1,150 | 1,211, 1,374, 1,157 |  |  |
| The last three | s25-m0, s12-m18, s25-m12 | s3-m6, s15-m14, s15-m7 | s16-m4, s16-m16, s20-m3 | s20-m20, s20-m8, s20-m14 | s13-m12, s10-m0, s15-m6 |  |  |
| **A host of edges, on average** |  |  |  |  |  |  |  |
| Servers, viewers and all else, in cores | 0.78, 0.47, 0.89 | 0.95, 0.46, 1.32 | 1.06, 0.50, 1.33 | 1.05, 0.56, 1.35 | 1.19, 0.53, 1.38 | 0.23, 0.34, 0.61 | 0.41, 0.33, 0.90 |
| Idle and stolen, % | 52, 12 | 45, 9 | 42, 10 | 41, 10 | 39, 10 | 70, 10 | 62, 10 |
| Hosts that had over 20% stolen | 48 of 240 | 33 of 240 | 32 of 240 | 35 of 240 | 37 of 240 | 43 of 240 | 36 of 240 |
| TCP segments sent and repeated, and connections begun, a second | 31,588, 17, 342 | 73,789, 73, 209 | 76,107, 119, 242 | 77,660, 366, 348 | 81,981, 206, 308 | 16,573, 7, 159 | 45,608, 11, 50 |
| **An edge, each second** |  |  |  |  |  |  |  |
| Segments sent | 104 | 602 | 603 | 597 | 604 | 108 | 599 |
| Messages to other nodes | 284 | 293 | 344 | 350 | 415 |  |  |
| By channel | assembly 6, assembly_bulk 6, feed 25, health 39, ledger 146, placement 62 | assembly 4, assembly_bulk 23, feed 25, health 47, ledger 184, ledger_bulk 3, placement 6 | assembly 5, assembly_bulk 24, feed 25, health 50, ledger 227, ledger_bulk 4, placement 10 | assembly 4, assembly_bulk 23, feed 25, health 51, ledger 225, ledger_bulk 4, placement 19 | assembly 4, assembly_bulk 26, feed 26, health 48, ledger 285, ledger_bulk 8, placement 17 |  |  |
| Links: the middle edge's, and the most | 67, 113 | 81, 127 | 84, 138 | 86, 187 | 93, 179 |  |  |
| Viewers' dials, hedges and moves | 71.1, 0.1, 0.1 | 16.7, 0.8, 2.8 | 21.7, 1.5, 4.4 | 35.9, 5.0, 12.0 | 22.0, 3.1, 5.8 | 30.1, 0.0, 0.0 | 0.4, 0.0, 0.0 |
| Dials for each viewer | 0.369 | 0.014 | 0.018 | 0.030 | 0.018 | 0.146 | 0.000 |

| | The final | The control |
|---|---|---|
| Complete | Yes | Yes |
| Edges whose host left a record | 1000 of 1000 | 1000 of 1000 |
| Peak viewers | 1,199,941 | 1,200,000 |
| Headline, ms | 1,533 | 308 |
| Good share, and apart from those late at the viewer, % | 99.652, 99.979 | 99.900, 99.961 |
| Late, and of those at the viewer | 791,635, 751,703 | 50,952, 31,347 |
| Plain | 1,109 | 0 |
| Joins refused | 16,726 | 0 |
| A join: typical and slowest 1%, ms | 213, 1,388 | 0, 1 |
| Impressions acknowledged, confirmed and counted | 229,787,965; 229,787,965; 229,787,965 | 48,628,095; 48,628,095; - |
| Age of the totals at worst, s | 5.0 | 0.0 |
| Violations | delay 791,635, sequence 5 | delay 50,952 |

## What it says

**In calm, the typical viewer is within 15% of the control:** 72 ms against 63. The middle edge's burst is 3.4 times the limit, as it was for 0.7.0 just before its collapse.
The hosts now pass 1.6 times the control's TCP segments, where 0.7.0 passed 2.9, and an edge sends 293 messages a second, where it sent 1,904. The control is itself well over the limit on this network.

**The edges still mostly wait.** Until 90% had finished, a loop ran for 17% of the time, waited for a core for 22%, and slept for 60%. Its host was idle for 45% of the time on average, but four or five edges, their compositing, the tunnel
and the viewers all want the same six cores in the same 100 ms. The sleep was not divided among its causes.

**The tail is starved hosts, and then the edges that took their viewers.** Until the fault the last edges had fewer viewers than most, and four to seven times the stolen time. By the end the last tenth had more viewers than most.

**Judging starved machines has no brake across the network.** The run never reached a steady state:

| At second | 180 | 300 | 380 | 410 | 470 | 530 |
|---|---|---|---|---|---|---|
| Viewers at the edge that is a tenth from the emptiest | 602 | 627 | 912 | 662 | 534 | 377 |
| At the middle edge | 666 | 1,084 | 1,293 | 1,321 | 1,450 | 1,424 |
| At the edge that is a hundredth from the fullest | 899 | 1,467 | 1,574 | 1,631 | 1,827 | 1,952 |
| Edges whose delay was over 0.3 s | 0 | 23 | 20 | 40 | 115 | 155 |
| Moves a second, in the 30 s around then | 626 | 2,938 | 3,003 | 4,200 | 5,127 | 5,188 |
| An edge's messages a second, likewise | 215 | 311 | 294 | 330 | 351 | 396 |

The audience was constant from second 360, and the two sites were silent from 420 to 480. The likely loop, which no experiment has yet confirmed: a seventh of the hosts are starved at any moment, and they are not always the same ones.
Each site may empty a fifth of its machines, but `capacity` leaves only a fifth spare. So the rest fill up to it and beyond, and turn slow in their turn. Viewers who have moved keep their shards, so the ledger's messages grow
with the scatter: 110 a second in calm on 36 hosts, 184 here, and 285 at the end. A stock player that has been moved counts as a move each time that it is redirected, so there are fewer viewers in those moves than it seems.

**95% of the late segments were late at a stalled viewer.** The control had those too. But the edges share their hosts with the viewers, so some of those stalls are the product's doing. The other 39,932 were not traced one by one.

**Five playlists went back,** by up to 29 segments, as a silent site returned. [That is mended](cut-off-everywhere.md#why-it-was-taken-out), and the mend has been played only in simulation.

**16,684 joins were refused or slow although there was room.** About 5,900 of those came in the first 8 s, at 60,000 joins a second, where 0.7.0 had about 2,000. Joins now wait for shared envelopes, which is the first suspect.

## What stands between this and twice the limit

1. Moves off starved machines must stop when the rest have no time to spare, and the viewers must come back. That is the difference between the calm column and the last.
2. The ledger's messages must not grow with scatter. At 184 they are over the goal for all messages together.
3. Compositing and sending share a burst of 120 ms with the tunnel. On these hosts the control's slowest 1% take 236 ms, so twice the limit cannot be shown here at all. The fair goal is the control's time.

Twice the load, and a tenth of the hosts frozen, were not played.
