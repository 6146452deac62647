# Overload without collapse

## The problem

With 90% of their processor taken, edges at a79dc75 sent video 35 s late, almost none of it plain, and refused no join. Players left
after 0.8 s, edges went plain after 1.8 s, and each player that left cost a connection, a slot and a lease round at a machine that was just as
slow. With 500 KB segments on links half full, most video was late and the edges counted almost none of it.
[starved-hosts.md](starved-hosts.md) has the earlier attempts, and [failover.md](failover.md) the players' half.

## A starved loop

Every row is `starved.toml --threads 1 --duration 110` on one 8-vCPU Zen 5 VM, so 4,160 viewers an edge at a fifth and then a tenth of
the time. The figures are segments over 2.3 s late, of about a million. Each is one run, and the VMs' speed moved by a third between runs. In the
profile the loop was never idle at a tenth: writes 31%, reads 21%, other nodes' messages 22%. So plain barely fits there, and small changes decide the result.

| Step | 5 × 1, two seeds | 2 × 3 | 5 × 1, simplest player | 5 × 1, HTTPS, half the viewers | 5 × 1, 1.5 times the viewers |
|---|---|---|---|---|---|
| 1. Plain, not 204, when `wait` ends on an overloaded machine | 0, 3 | 9,710 | 54,615 | 224 | |
| 2. Count back from the end of `wait` by the time needed to write to everyone | 37, 16 | 7,601 | 63,761 | 6,260 | |
| 3. Overload lasts into the next burst, and everyone is answered by 550 ms | 7,697, 892 | 12 | 863 | 2,096 | 44,320 |
| 4a. Long polls are read after all other requests | 685, 20 | 0 | 91,531 | 48 | 199,582 |
| 4b. As 4a, with new connections last and no deferred reading | 178,429, 34,280 | 8,259 | 56,790 | 3,327 | 225,270 |
| 5. Instead, only stock players are read first | 31, 16 | 3,883 | 271 | 10 | 48,968 |
| **6. They are also answered first** | **0, 0** | **1,589** | **1,652** | | |

Steps 4a and 4b were not kept. They are step 5 with its flag turned round: set on responses to viewers who long-poll, for a class after `reads`.
`experiments/long_polls_last/change.patch` applies the idea to commit 7d28be3.

- **The signal flapped (3).** The cost of a write came from the last thousand. At the end of a burst those trickle out just after the process wakes, and look cheap. So
  some viewers were held to 1.8 s, and hedged: 1,700 hedges a period, each an accept, a read, a write and a close.
- **Demoting long polls fed on itself (4).** It mended the stock players, who give up after 800 ms. But a long poll that is still unread when its segment comes causes
  a hedge or a reconnection, and those went before the other long polls. Whatever a delay causes must not outrank what was delayed. Promoting the few is safe where demoting the many is not.
- **Taking over too soon.** A fallback serves a hedge if the viewer's machine says that it is overloaded. When all were starved at once, those that
  noticed last took 313 viewers from those that noticed first, and 25 were late. The report must now have lasted 2 s.

Not solved: at the edge of what fits, the simplest player still loses about one segment in a thousand, nearly all in the first starved burst.
Over HTTPS at the full 4,160 viewers an edge, step 2 collapsed (384,630 late), and we did not run it again.

## On-time delivery against offered load

`experiments/offered_load/offer N` offers one edge, at a twentieth of a core and with a `capacity` of a million, N viewers over 30 s. Each point is one run on a
VM of its own, and the last two shared theirs with another rehearsal. No segment was late in any.

![On-time segments against the crowd that is offered](overload-without-collapse.svg)

| Offered | 1,000 | 2,000 | 3,000 | 5,000 | 7,500 | 10,000 | 15,000 | 25,000 |
|---|---|---|---|---|---|---|---|---|
| On time, a period | 982 | 1,039 | 943 | 1,187 | 711 | 599 | 698 | 775 |

It levels off, because joins stop where writing takes 350 ms. The lower points on the right are partly slower VMs and partly the refused joins, which
are retried and cost a read and a write each. We did not separate the two. This is load that arrives as joins. When the processor is taken from viewers who are already
watching, and plain does not fit, much of the video is late for as long as that lasts (the last column above). [starved-edges.md](starved-edges.md) compares that with a bare server.

We did it again on e98d809, with every point on one VM of 4 vCPUs. No segment was late in any.

| Offered | 1,000 | 2,000 | 3,000 | 5,000 | 7,500 | 10,000 | 15,000 |
|---|---|---|---|---|---|---|---|
| On time, a period | 998 | 1,050 | 1,093 | 1,213 | 480 | 336 | 277 |

It is level to five times what the edge can serve, and then **falls**, further than before. Answering the crowd fills the loop, and a full loop now admits nobody, so the edge keeps
only those who came before that. Admitting more made video late, since a new viewer's connection waits in the same queue as the crowd.
[Admitting by arrivals](first-slow-burst.md#admitting-by-arrivals) mended that. The plot shows this second curve and the mended one.

## A thin link

`thin-links.toml --sites 5 --machines 1`, squeezed to 100 or 120 s, with the link shaped by HTB. A link carries 200 viewers.

| The link's time is taken from | Join limit | Late segments |
|---|---|---|
| The median time to drain a socket, counting those under way | 215 to 396 | 20,184 |
| The lesser of twice that median, without young ones, and the time that the link is busy | 102 to 123 | 8,435 |
| **That, and an unmeasured machine starts from the others' limits** | about 120 | **0** |

The first was read just after a burst had been written, when half of the sample was a few hundred ms old. In the second, four machines stopped at the right
place and sent the whole crowd to the fifth, which had come back empty and had measured nothing. Assuming a slow link until shown otherwise would have mended that too,
but it refuses a test or a kickoff that joins a few hundred HD viewers at once on a fast one.

The busy time alone is not enough: viewers on slow links of their own, each in their own time, keep some socket draining always.

## On real machines

Six sites of three 2-vCPU VMs, three origins, and 21,600 hedging viewers on six other VMs 30 ms away, over HTTPS, with 4 KB stand-in segments. The
build is 9984563. Each row is one run. Totals were exact in all, and there was no wrong answer. With no fault the slowest 1% waited 250 to 300 ms.

| Condition | Goal | Result | Met |
|---|---|---|---|
| One site silent | 600 ms | Longest displaced wait 1,061 ms; none late | No |
| Two neighbours silent | 1,000 ms | 982 ms; none late | Yes |
| 90% of every edge's processor taken | None late | 25 late of 674,000, from the early takeover above. Overlays were back in 9 s. | No; not run after the mend |
| 80% taken at 4,800 viewers an edge | None late | None late. These VMs also sent 37,000 plain before the fault, in the last of the ramp. | Yes |
| Origins' disks at 20 operations a second | No moves | No moves. A publish took up to 14 s, so video was late, and a tenth of it plain. | Yes |
| Viewers cannot hear a healthy site | They stay | 3,657 moved once, waiting up to 1,928 ms, and none went back in 80 s | Yes |
| A site cut off | Joins succeed in 1 s | 11 of 30,877 joins took longer, all as the cut began | Nearly |
| One site at a quarter of its speed | It spills until under 300 ms | 345 of its 3,650 viewers left, and it stayed near 500 ms | No |
| 500 KB on links capped at 400 Mbit/s | None late | 25 late while half full, then 6,702 as the crowd came. Joins went on to 168 viewers an edge, where 120 was meant. | No |

**One silent site.** A player learns its margin from how late its own segments come. On these VMs a rare combination takes 250 ms with no fault, so its
viewers do not hedge until after 500 ms. On one host, with cheap composites, the same players took at most 531 ms.

**The slow site** gives viewers only to machines whose slowest 1% are under 150 ms. Few here were, which is the rule working, but it leaves the row unshown.

**Thin links** behave differently here than under HTB on one host. Viewers moved by the hundred with no fault, and each move sends a segment twice. We guessed that
keepalives were queueing behind video, and made the fallback's timeout follow their recent gaps (df1e026). The run after that had 9,454 late
and more moves, so it was taken out. The next guess, not tried, is that this link is one queue, in which a viewer at the back gets no byte for over a second and
declares its machine unreachable. That would call for sending a few responses at a time, with every head first.
The queue turned out to be short, and to drop what did not fit: [thin-links.md](thin-links.md).
