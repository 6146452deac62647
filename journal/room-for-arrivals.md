# How much room a lost site's viewers need, and what cannot fit

## The problem

Ten edges admitted 29,408 of 40,000 viewers, 60% of them with stock players, although their headline was 121 ms. Three edges refused up to a quarter of 3,000 viewers of 1080p.
Both looked too cautious. A log of each edge's limits and costs showed that only the first was.

## Stock players

Their limit was the sum for the period in which displaced viewers arrive. It charged each of them for two things that they do not bring: the work of a join, and a share of other nodes' messages.
A join is now timed as spare-time work. The messages are taken once from the time that is left.

To find the true limit, we offered five edges 35,000 such viewers and killed two sites at once. Each row is one run on 12 cores of a Zen 5 VM whose other cores were busy.
The last two rows also have cheaper handshakes, so the first step is not this change's alone.

| Sum | Peak viewers | Late |
|---|---|---|
| df6ae070 | 22,289 | 12 |
| **Without joins and messages** | 26,295 | 0 |
| The same, and the handshakes may take 2.5 s | 28,304 | 57 |

We had expected the last to be safe, since a join may wait 500 ms. But the rehearsal's stock player gives up after 800 ms, and then costs another edge a handshake.
Taking the messages only once in the steady sum too was dropped. That sum was not the limit, and it would have spent slack for no gain.

On ten edges and 32 Zen 3 vCPUs, 35,617 of the 40,000 now got in, with none plain or late, and a displaced viewer waited at most 413 ms. Cheaper handshakes alone had given 35,247, so there this change gains almost nothing.
**The goal of no refusals is missed.** A viewer costs about 0.12 ms and a handshake 0.66 ms. With 4,000 at each edge, two lost sites would need 800 ms for viewers, 1,060 ms for handshakes and 250 ms for messages in one period.
The scenario loses one site, but the promise is for two.

### A 204 that cost as much as the segment

A simulation of full edges showed 23 late segments after a loss. We blamed the short accept queue, and lifting it changed nothing.
Displaced viewers with no standby lay unread until their `wait` had passed. Each was then sent a 204 during the 40 ms that its lease took, and asked again. A request that is 500 ms overdue now waits for its lease, and none is late.
With 250 ms, one seed of the starved edge failed, presumably since the simplest player left where a 204 would have kept it.

## A thousand viewers of 1080p a core

| Host | A viewer's cost | 1,500 viewers, after the loss | Result |
|---|---|---|---|
| Zen 5, at df6ae070 | 0.80 to 0.87 ms | 63% of the loop | All 3,000 in. None refused, plain or late. |
| Zen 3, at df6ae070 | 1.3 to 1.4 ms, and 1.16 when full | 87 to 105%, before handshakes | 7,773 refusals, 1 plain, none late |
| Zen 3, after these changes | Not logged | | 2,431 in, after 6,602 refusals. None plain or late. |

So the work does not fit on Zen 3, and the limit stays. This is `perf` on three Zen 5 edges with about 1,000 viewers each.

| Where | Share of the edges' time |
|---|---|
| The kernel, nearly all in `sendmsg`. On loopback that includes receiving and waking the viewer. | 52% |
| The cipher | 18% |
| Our own code on the loop, with no function over 0.3% | 12% |
| The compositing thread | 9% |
| libc and the rest | 9% |

No item of ours is large enough to close the gap. On one Zen 5 core a viewer took 1.0 ms in all, so 2,000 would fill it. Of 2,000 offered, 1,442 got in, with none plain or late.

Four Zen 5 cores admitted 3,699 and 3,736 of 4,500 in parts, with viewers that lagged by 67 and 84 ms. [We had suspected the link's estimate](hd-beside-other-servers.md#what-is-left), but it set no limit.
Two thirds of a viewer's timed cost was the loop's wait for its write threads. The loop reads requests while those are idle, so the four cores are only 55% busy when the loop is 70% full.
Reading during a burst would close that gap, and was not tried. Nor did we get a sound run of one core beside it.

## Other work that cannot fit

- **Joins.** One takes about 1 ms of a Zen 3 loop over HTTPS, with its connections and its messages. So 800 a second leave a fifth of the loop for viewers.
- **A refused crowd at a lost site.** In `lost_site_test.cpp`, two edges are dialled 4,500 times in 12 s, at 9.6 ms each. That is 180% of both loops, and an edge cannot tell a displaced viewer from a joiner until it has paid for the handshake.
  A longer `Retry-After` took late and lagging viewers only from 261 to 239, since most callers time out before they are told. It was not kept.
- **A stalled encoder's backlog.** In `starvation_test.cpp`, seven segments for 1,200 viewers take 2.2 s to read and write even as plain. At 1.85 s none is late.

## Rules and tunables

Each was taken out, and the simulations of the processor were run.

| Rule | Without it | Verdict |
|---|---|---|
| A saturated loop sends plain in place of a 204 | Only its own unit test | Deleted |
| Rendering stops 50 ms before a deadline (`transfer_ms`) | A unit test counted two more composites | Deleted |
| A timer for gathering composites (`gather_objects_ms`) | Nothing failed. The burst's review sends them. | Deleted |
| The load bound has a goal of its own (`late_above_ms`) | It was the same 300 ms | Deleted |
| A saturated loop sends only plain | Nothing failed | Narrowed, since real starved hosts needed it |
| A small audience is given a 204 before plain | Nothing failed | Kept, since it can only save overlays |
| Plain goes out early when compositing is slowed | Two cases failed | Kept |

**The goal of 35 tunables is missed by far.** Only four belong to the processor's admission: `max_loop_fill`, `saturated_above`, `plain_only_above_ms` and `join_wait_ms`.
The rest are for deadlines, the cache, sharing composites, detecting failures, placement and the link, none of which the arithmetic replaces.
