# Joins in a surge, and handshakes in a storm

## The problem

A join cost the edges about 2,100 µs of CPU with one edge a site, and over 4,000 with three, on a slow Xeon. The goal was half.
When a large site was lost, or every viewer reconnected, video was late.

## Where the time goes

`perf`, with unwinding, on five sites of one edge that each took 60 joins a second. It is one run on a busy VM, and includes the viewers who had joined.

| Part of the edges' CPU | |
|---|---|
| Two handshakes: the join's and the standby's | 35% |
| The one ticket | 3% |
| Accepting the connections | 4% |
| Messages from other nodes, and timers. The member's record is among them | 17% |
| Flushes | 5% |
| Waiting and waking | 7% |
| Reading requests, and checking tokens | 6% |

No function of ours had over 0.4% by itself. Within the handshakes, making the key and signing are about a fifth. Much of the rest is OpenSSL 3.0 looking up and allocating.

**The floor** is the number of handshakes times the cost of one, and [a resumed one costs the server as much as a cold one](https-joins.md), since both make and agree a key.
With sockets, a lean server on that Xeon spends 620 µs on a connection, and a hand-written handshake 315. A viewer with a standby needs two, so 1,240 µs is the floor with Debian's OpenSSL.
**Half of 2,100 is below that.** We did not write a handshake, and did not try another library. What can be halved is the work that must be done *during* a surge.

## What was built

| Change | Why |
|---|---|
| Standbys are given times, 200 a second at most (`placement/join_surge.h`) | It takes one handshake of two out of a surge. Below that rate nothing waits. |
| A surging edge that is over half busy keeps its joiners | It saves the handshake at the combination's owner. |
| Hellos are answered on other threads (`io/hello_workers.h`) | An edge with two cores had one idle through a surge. At most 8 wait for each thread, and the loop answers the rest, so no queue grows there. |
| A backlog of handshakes is taken newest first | See below. |
| A player whose connection breaks waits for its standby's alarm | It then fails over on that connection. It had made a new one, and often a hedge on a third. |
| The next standby opens 2 to 10 s after a failover | It had opened within 1.5 s, among the stock players' handshakes. |

Joiners are not always kept on their connection. [Placing them by combination](placement-by-combination.md) saves a little in every burst for the rest of the match, and a handshake is paid once.

## The storm

Before the last three changes, and under the earlier admission, 40,000 viewers who reconnected together made over 130,000 connections in 7 s, and 13,000 to 16,000 requests a second failed.
A stock player gives up after 800 ms and dials again. Handshakes were taken in order, and those whose client had gone were skipped. So each one that was done was
for the client that was nearest to giving up. We had thought that handshakes were too dear, but two thirds of them were not needed at all.

## Measured

Ten cores for the edges and 20 for the viewers, on an idle EPYC VM, over loopback with a limit of 20,000 files. Each figure is from **one run**, before (dc4ac0e4) and after (1caeacc5)
all six changes together. Their gains were not measured one by one.

| | Before | After | Goal |
|---|---|---|---|
| The busiest of five sites is killed: late segments | 0 | 0 | 0 |
| Its viewers' longest wait, ms | 994 | 425 | Under 1,000 |
| Hedges | 1,128 | 0 | |
| Admitted, of 40,000 | 28,779 | 29,673 | |
| Everyone reconnects: late segments | 6,325 | 2,183 | 0 |
| Admitted, of 40,000 | 35,186 | 35,757 | |
| `load/kickoff.toml`: the slowest 1% of first segments, ms | 5,648 | 646 | Under 1,000 |
| Connections a second early in the surge, for 3,000 joins | About 5,900 | About 4,000 | |
| Admitted, of 60,000 | 54,203 | **44,507** | All |

Admission had changed meanwhile, and kept room for a lost site. So the first two rows are of a smaller audience than the one that had 637 and 812 late, with waits of 1.7 and 1.8 s.

**A join's whole CPU did not fall,** and may have risen. `bench/viewer_cost.py --viewers 2000` gave 1,429 and 1,623 µs for 0.5.0, 1,508 and 1,474 just before these changes,
and 1,876, 1,793, 1,807 and 1,555 after them, with other features that were added meanwhile. The VM had other work on its other cores. A profile showed no part that had grown.

**Fewer were admitted to the surge.** By reading, admission charges viewers with whatever runs in the class of requests, and divides other nodes' messages between viewers and handshakes
by their time on the loop. A hello that is answered elsewhere makes viewers look dearer. Its answer was also sent in the class of requests. That is mended, but has not been measured again.

With everyone reconnecting, each core has 3,500 handshakes to make, which is well over a second before any session is taken over. What is left to try: a player whose standby raises no alarm could dial its own edge again.

**Files.** 12,000 viewers and their standbys need 24,000 files, so that limit leaves about 4,400 viewers of each edge with none. By reading, each of those asks again every 40 s, pays a handshake,
and takes another's place. The run with 10,800 viewers an edge had nobody late.

## A join's flush

Two flushes may start in 160 ms, so that a busy replica shares them. Joins that came one after another each waited 80 ms for company that never came.

| Option | Verdict |
|---|---|
| A flush every 10 ms | By the profile a flush takes about 650 µs, so that is 6% of a core, or 1,000 µs more for each join at 60 a second. Not built. |
| A wait in proportion to how many shared the last flush | By arithmetic, 50 requests a second would cause 45 flushes. Not built. |
| **Wait only if two urgent requests have overlapped within the last three flushes** | Chosen. |

On five sites of one host, 60 joins in turn took 10.7 ms each, and 77.6 ms in release 0.5.0. In simulation, 3,000 joins in 10 s still take under 150 flushes. Several clients that join side by side overlap, and so wait as before.

## Member shards

Members' records lay in 64 shards, whatever the network. Of 1,000 machines, the busiest kept the records of 4.7% of all joins, which is 2,800 a second at 60,000.
A new match now has one member shard for every four machines, and the busiest keeps 1.6%. By [the same arithmetic as before](level-mesh.md), an edge then has about 20 links for these calls, where it had 5. This was not played on real hosts.
