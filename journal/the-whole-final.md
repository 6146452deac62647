# The whole final, HD and dense edges, asked again

## The questions

They were written down before any machine was borrowed. One machine cannot answer them: on loopback a sender's core does its receivers' share of TCP,
nothing is lost or delayed, and the viewers of even five full edges need more cores than it has.

1. What does one core carry in HD across a network, does `touchline plan` predict it, and is a site's loss survived at that load?
   [The first answer](hd-and-dense-edges-over-a-network.md#hd) had a few late segments as the silent site returned, and no record to trace them by.
2. Do edges with 12,000 viewers of 4 KB stand-ins keep every promise through the join burst and a silent site? The first answer was no, and [its trap in admission](bugs/joins-made-viewers-look-dear.md) has been mended since.
3. Does the whole final keep every promise, with two thirds stock players, while two neighbouring sites and the leading origin are silent? The scenario is `bench/many_hosts/whole_final.toml`.
   It needs no wrong answer, exact totals, a good share of 99.99%, and a headline within 300 ms or within 15% of the control's.

The control is the lean server, on the same machines with the same audience. The first two questions need five sites, which is 29 VMs. The third begins on those VMs too,
grows to a quarter and then to the whole, and stops at the first size that fails.

A second borrowing asks whether the fixes that followed the first make the small final clean, and takes a profile of a dense edge as the displaced arrive.
It grows to a quarter if the small final is clean, to find what needs sites of 25 while there is time to mend it.

A third asks whether the quarter is clean after its own two fixes, and how fast a starved host's window must be kept.
A fourth tries [a change for stolen time](bugs/stolen-time.md) on every other edge. It needs 90 VMs, since only two or three of those lose half of their time.
A fifth asks all three questions of 7b7c7f18, beginning the third at a quarter. It goes on to the whole only if the quarter keeps every promise.
A sixth asked them of later code, but its records were lost before they were written up, so nothing is claimed from it.
The last asks them of the final code. It begins the third with the small final, on the VMs of the first two, and grows only while the runs are clean. That code [measures a starved host's delay](bugs/stolen-time.md#measuring-the-delay) and [has eight fallbacks](eight-fallbacks.md). Only real hypervisors can show whether the first works.

## The machines

They were VMs of 4 AMD EPYC vCPUs on shared hosts, with a limit of 20,000 open files. The origins had 2 vCPUs. Every packet between two VMs passes through a tunnel on their own cores, with an MTU of 60,000 bytes.
Each borrowing got different VMs. At any moment 2 to 3% of 90 were losing over 30% of their time to their hosts, and that decides most of what follows.
`play.py --metrics` now records every edge's metrics once a segment, and each worker prints its own findings. The causes below were found with those.

## Before the final code

Each row is one run. None had a wrong answer, and all totals were exact.

| Question | Build | Result | What it showed |
|---|---|---|---|
| HD, whole segments: 1,500 viewers, 4,000 Mbit/s stated | df6ae070 | 2 late; a headline of 1,549 ms | Both were on a VM that was losing 34% of its time. |
| HD, five parts: 4,000 offered, no rate stated | df6ae070 | 2,799 admitted before the fault, none late; 520 ms | The slowest segments came at 70 s again. [The site's return was not the cause](bugs/room-for-a-lost-site-given-twice.md). |
| 12,000 an edge | df6ae070 | All in by 22 s, with 7,643 joins over 1 s. 13,125 late, and 6% plain. | The trap in admission was gone. Edges were out of files, and [players dialled without need](bugs/players-dialled-without-need.md). |
| Its control, with no fault | | Over 142,000 late by 42 s. After that the slowest 1% waited about 1,000 ms. | The late segments that were printed came from the VM that had lost about half of its time in the row above. |
| 12,000 an edge | 7ca61d52, with 0d9a00a7's change | 40,877 joins refused or over 1 s. 3,515 late, and 4.9% plain. | See the profile below. |
| A small final: 76,800 viewers on 8 sites of 8 | df6ae070 | 90 late; a good share of 99.90%; 473 ms | [The second fallback was the lost neighbour](bugs/second-fallback-was-the-lost-neighbour.md). Edges on starved VMs went plain with time to spare. |
| 86,400 on 12 sites of 6 | 7ca61d52, with that change | **Clean:** none late; 99.995%; 229 ms | |
| A quarter: 300,000 on 10 sites of 25 | The same | 723 late; 99.78%; 478 ms | [One stalled host stopped every edge's joins](bugs/one-stalled-host-stopped-every-join.md), and [stolen time looked like a full link](bugs/stolen-time.md). |
| The quarter | ca539627 | 559 late; 99.9905%; 222 ms | 427 were stolen time again. The other 132 came at the silence, and the 11 of those that were printed were played on a starved VM. |

The small finals had a third and a quarter of the compositing cost, as their sites had that share of the edges. All the finals were squeezed into 180 s, so the sites were silent for 20 s.
The first had the full size's `capacity` of 1,500, with which six sites cannot hold eight sites' viewers. The later ones had 1,750 and 1,800, which leave the survivors about as much room as 38 sites of 40 have.

**Where a dense edge's loop goes.** Two edges were sampled for the 4 s after the silence. The kernel had 21 to 25%, `malloc` and `free` 13 to 14%, libcrypto 12 to 13%, and merging the ledger 3 to 5%. Nothing else stood out.
[Other allocators gained little](roofline.md) before, and were not tried again.

## On Zen 3

Each of these runs of 7b7c7f18 was played once. The 77 VMs that we looked at were Zen 3, where the first borrowing had Zen 5, so the figures cannot be compared with those above.
The quarter came first and had late video, so the whole final was not played. The small final was played afterwards, to find the smallest size that fails.

| Run | Result | Its control |
|---|---|---|
| HD in five parts, no rate stated | 1,774 admitted; none late; 415 ms | |
| The same, with 4,000 Mbit/s stated | 1,641 admitted; none late; 401 ms | |
| HD, whole, 1,500 viewers | 47 late; 1,612 ms | 22 late; 1,798 ms |
| The small final | None late; 99.9999%; 265 ms | |
| The quarter | 1,196 late; 3,003 plain; 99.978%; 569 ms | 3,452 late; 497 ms |
| 12,000 an edge | 3,542 joins refused or over 1 s; 2,382 late; 400,000 plain; 91.5% | 222,454 late |

**The quarter.** Nothing was late in the first 140 s, where the run before had 427. All 1,196 late segments came 3 to 9 s after the silence began. Of the 691 that were printed, 601 came from the three edges of one VM, which lost 42% of its time in those 10 s.
Their windows fell from 5 or 7 MB to under 0.6 MB in the two that we read. So [allowing for stolen time](bugs/stolen-time.md) is not enough when the VM's own work rises too.
We suspect the tunnel, whose wait for a core is not counted as stolen. That VM's own viewers were failing over just then. Stock players had 64 of those printed.
One reading of the totals was 21 s old, as the silent origin came back. The others around it were at most 3.4 s old.

**Whole HD segments.** Three were late before the fault, at two edges whose VMs repeated about 3,000 packets in each 10 s. The control had 22 late on the same VMs, so the stated 4,000 Mbit/s was more than some of them carried.
The other 44 were one segment at one edge, 7 s after the site had returned, and were late by up to 0.23 s. That edge still had 446 viewers, and a burst took it 1.4 s. This one took about a second longer, with its loop less busy than usual and no time stolen.
No lease lapsed, and the map had not changed for 3 s. **The cause is not known,** and the return is not ruled out.

**HD in parts.** At the site's death, the four edges' viewers rose by about 4%, with a crowd waiting. Those were one edge's, which had taken few of the displaced. No segment took over 1.2 s.
A viewer cost 2.0 to 3.1 ms, so `touchline plan` with its default of 1.63 ms overstates these cores by about half. The default was left, since Zen 5 had cost 1.0 to 1.9 ms.

**12,000 an edge.** No segment was late before the silence. The lost site's 25,668 viewers then made 2,382 segments late within 3 s. Nearly all the plain segments came after that, when whole edges went plain for a segment at a time.
Nine of the ten edges were already out of files before the fault. No higher limit was tried.

## The final code

[The performance page](../docs/performance.md#across-a-network) has every run of 59b23d5a, each of which was played once. All 94 VMs were Zen 5, so the gains over the section above may be the machines' and not the code's.
The small final was clean, so the quarter followed. That was not, so **the whole final was not played.** There was no time or room to repeat [the match of two hours](full-length-match.md).
In the small final, the quarter, the dense run and two of the HD runs, `perf` sampled two VMs at 299 Hz for 5 s at a time.

**The quarter.** Nothing was late or plain in the first 140 s. The edges counted 6,620 plain segments after that.

| Plain segments | Where | What the records show |
|---|---|---|
| 3,380 | Two edges of one VM, from 152 to 164 s | They were full, with 1,800 viewers each, and the VM lost 46% of its time. Their delay was at most 0.5 s in the readings that we looked at, and nothing was late there. A VM that lost 42% had made 601 late before [its delay was measured](bugs/stolen-time.md#measuring-the-delay). |
| 2,947 | Three edges of another, nearly all within 6 s of the silence | Its loops had been 57 to 60% busy, where another VM's were 26 to 31% with as many viewers. They reached 89 to 96%, and the delay 1.35 s. Only 10% of its time was counted as stolen, and we do not know why it was slow. |
| 148 | One edge, at the silence | Not traced |
| 145 | The silent sites, as they returned | |

The one late segment took 2,484 ms. Its stock player gave up on that slow VM after 0.8 s. Its next two choices were in the two silent sites, which cost 0.8 s each. So two lost sites leave a stock player no time for a slow edge as well.
**The quarter has no useful profile,** because the two VMs that we had chosen to sample were in a silent site.

The control's 3,382 late segments never came: no answer that did come took over 1.3 s. It had 3,452 on Zen 3, so we suspect the lean server or its players, and not the machines. That was not traced.

**HD in parts.** With no rate stated, a viewer cost 1.3 to 1.5 ms at four edges and 2.2 ms at the fifth. They admitted 581 to 655, and 397. The two that were sampled spent 0.47 of a core in their loops.
The kernel had 50 to 52% of that, our own code 18 to 19% and the cipher 15 to 17%. The tunnel took another half of a core. The 41 plain segments came as the silent site returned.

**Whole HD segments.** All 12 late segments came from one edge, three of them before the fault. Its VM was losing 47 to 51% of its time, and repeated 8,500 to 11,400 packets in each 10 s.
That VM lost 1 to 6% during the control's run, so the control was not tried as hard. Nothing was late at the site's return.

**12,000 an edge.** In the rush only one edge refused joins, 1,351 of them, and it sent 2,769 of the 2,773 plain segments. Its VM was losing over half of its time. The other loops were 76 to 99% busy as the rush ended.
Just before the silence, eight edges were at the 19,600 connections that their files allow, and only 71,000 standbys were held for 120,000 viewers. No higher limit was tried.
Then 25,783 viewers were displaced, and six of the eight surviving loops reached 98% or more. Of the 347 late segments that were printed, 346 name the silent site as the viewer's last.

Two of those loops were sampled from 1 to 6 s after the silence. Our own code had 40 to 41%, the kernel 24 to 27%, libc 14 to 17% and libcrypto 10%. No function had over 8%.
Their VMs were 45% idle, and the threads for handshakes took only 0.2 of a core. So the limit is the edge's one loop, and not its VM's cores.
