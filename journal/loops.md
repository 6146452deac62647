# An edge has a loop on each core

**The problem.** An edge kept everything on one loop, and lent sockets to write threads. With stand-ins, 64% of its processor time was on that loop, and six cores
shortened a burst only three times. With 3,000 browsers on low-latency HLS over HTTP/2, an edge of six cores missed 5 to 11% of the segments while five cores were nearly idle.
Six edges of one core served them all. [less-for-each-loop.md](less-for-each-loop.md) has the benchmark.

| Design | Why not |
|---|---|
| A process for each core | It works, and is the benchmark's control. But each core is then a node, with its own port, shards, copy of each base and bands. 1,000 hosts of 64 cores would make a map of 64,000 nodes. |
| One loop that gives workers plans of what to send | Every request still crosses one loop, and stock players ask at their own moments, so there is nothing to plan. |
| A listening socket for each loop, with no affinity | A player with three connections would take three places and three leases. |
| **Each session belongs to one loop, and its sockets follow it** | Chosen. Delivery stays single-threaded. |

The parts below were built one at a time, with one viewer loop on the control loop's thread, so none has a gain of its own. [The measurements](#what-it-gains) are at the end.

## The mailbox

Loops talk only through [`util::mailbox`](../src/util/mailbox.h). A real loop is its own mailbox. A simulated one is a node of the fake world that nobody sends to, so it has its own processor time and can be frozen alone,
and its mailbox adds a seeded delay.

- A task is move-only, since it may carry a socket.
- An `address<T>` is all that another loop may hold of an object. It can only post, and a task for an object that has gone is dropped. The worker pools had that logic by hand, and now use it.
- `scheduler::runs_here()` is asserted in every build by timers, responses, viewers' slots and the mirror. The first idea was a thread-local "current loop". That fails for a command that runs a second loop
  inside a task of its first, and says nothing of a worker thread. Asking the loop who is running it covers both.

## The hand-off

A [`server_group`](../src/http/server_group.h) has a server for each loop. Every server is in one, so a lone server takes the same path.

**The port.** With `SO_REUSEPORT`, a second edge could take the same port without a word. A probe beforehand would leave a race. So the first socket is bound and listens without the option, which fails if anyone has the port.
Only then is the option set on it, and the others bound. A second process's first socket then fails in turn.

**HTTP/1.1** moves between any two requests. The head is parsed, and the raw bytes go to the owner, which parses them again. That costs a second parse for each move, and needs no way to move a parser.

**HTTP/2** was to move once, before its first request, perhaps by replaying the bytes so far. Both ideas were wrong. A browser's first request is the join, and the session may then belong elsewhere, so the connection must be able to move
later, with its HPACK tables. The nghttp2 session itself moves, whenever no stream has a response open. A page also asks for logos beside its first playlist. If that playlist were served in place, another request would always be open beside
the next, and the connection would never move. So the first request that has an owner waits up to 100 ms for the others to end. After that, a foreign request is served where it is, and counted.

**Arrival times.** A late preference change is dropped by its age, and a connection can wait in the mailbox of a frozen loop. The kernel knows only when a socket's newest bytes came, and the new loop's poller reports old input as new.
So a request is dated before it leaves, and whatever came on the way is dated from the old loop's last look, which errs early.

**Tickets.** A connection's ticket is made late, perhaps on another loop and after its first server has gone. The OpenSSL context now owns the ticket keys, where it had a bare pointer.

**Limits.** Dividing the limits among the loops was the plan. With 64 loops each would have 4 MB, and one slow viewer of UHD would be reset on an idle host. So connections and buffered bytes are counted for the group,
in two atomics that an ordinary request does not touch. A server refuses only if the group is over its limit and it is over its own share.

**Pinned buffers** are found by `use_count()`, so each loop wraps a shared buffer in a count of its own, which also keeps cores from writing one cache line. But slow viewers on every loop pin the same few segments, and the sum would count them once for each loop.
So at its sweep each server publishes what it pins, and pays its share of each buffer.

**Memory files** stay one set for each thread. They serve plain HTTP only, and each write thread had its own copies too. A loop copies 1.5 MB once a segment, and then shares no page's reference count with another core. That is reasoned, and not measured.

## Metrics

A thread that calls `use_own_metrics()` gets its own copy of each counter and histogram, and a scrape adds them up. Summing every gauge would have been wrong: each server sets the certificate's expiry. So a gauge is the process's, the sum of the loops', or their highest, by the function that looks it up.

## The mirror

Delivery, playlists, joins and the render cache read [a mirror](../src/edge/mirror/mirror.h) of the feed, the map, the keys and cluster time. After each packet, the control loop posts what has changed as one immutable update.

| Option | Verdict |
|---|---|
| A snapshot of each match, swapped atomically | A request holds a pointer to its match while it waits, and would see it change between two lines. Each part would also copy 150 seals' pointers. |
| A whole `match_replica` on each loop, fed the same packets | Each would need a cache of bases, with its own budget, and would hash them again. |
| **Differences, applied between tasks** | Chosen. Readers are unchanged, since the mirror is a `feed::follower`. |

- **It is told times, and not states.** A posted "current" would stay true if the control loop froze.
- **What vouches comes with what it vouches for.** The first plan passed the changed matches to the source at the end of each packet. But a fetch's callback can run in the middle of one, after the heartbeat has been counted, and would have posted the new confirmation without the seal.
  The source now takes the changed matches whenever it publishes.
- **The feed's watchers do not hear of every change.** Trimming, an end that waits for its last seal, a bill's rights and recalled pages all changed silently, which was harmless while everyone read one copy.
- **Bases are held weakly,** so the control loop's cache still decides how long each lives. Those from the archive are not remembered at all, since that cache keeps what is asked for most.
- **On one thread, a posted task runs in the same turn** as the peer's message that caused it. Otherwise an edge that thawed would read its heartbeats, and then turn away a slice of viewers by the mirror's old times.

## Putting it together

An edge has a viewer loop for each of its `threads`. With one, that loop shares the control loop's thread, and a post to itself costs no system call. The write threads, the threads for hellos and the lending of sockets are gone.

- **Construction.** Loops are built one after another, each on its own thread, before any runs. So a constructor can register with the control loop directly, and nothing has a state of not being introduced yet.
- **Operators' requests cross by message.** The plan was to pass their sockets to a server on the control loop. But a connection with a response open cannot move, and a control room has several. Catalogues, logos and pages stay on the viewer loops, since every viewer fetches them.
- **The status is asked for.** If loops pushed their figures once a second, "drained" could rest on a second-old count. The control loop asks just before it reports, and says so if a loop does not answer.
- **The thaw.** When a whole process thaws, a viewer loop would find the feed lapsed before the control loop had read its heartbeats. Pausing reads was the plan, but the timers that send viewers away would still fire.
  So a loop that has stalled blocks, for 50 ms at most, until the control loop has had a turn.
- **The link's rate** is one atomic schedule under every loop's send window, so a loop that sends alone has all of it. Loops are not served in turn: whichever looks first takes the next 2 ms. Tickets would be fair, but would let every loop send one response at once.
- **Budgets.** The ad server's rate is divided. The budget for old video is shared, since a 64th of it would not hold one segment of UHD.
- **An OpenSSL context for each loop** was a mistake, and [crashed edges as they stopped](bugs/tls-attachments-of-another-thread.md).

The simulated whole cluster gives each edge three loops on odd seeds, keeps one connection in seven on the wrong loop, and freezes single loops, the control loop among them. A simulated crowd checks that three loops admit 0.85 of three times as many as one.
That test first gave 0.74, because its connections were dealt to loops in step with its edges, so that each edge's joins all came to one loop. The kernel deals by hash. A proxy with very few connections could still do that to a real edge.

## What it gains

**Method.** `bench/cores/compare.py` on VMs of 32 AMD EPYC vCPUs, over loopback. The server has six cores unless a row says otherwise. Processor time is in µs for each viewer and 2 s. *Shared* is the busiest thread that is not a viewer loop.
The goals were set on Zen 5, where the lean server took 42 ms and 17 µs for the first row, so here they are kept as ratios to it. Cells with one figure are one run.

| 18,000 stand-ins | Burst, ms | All threads | Shared |
|---|---|---|---|
| Release 0.7.0, with one loop and write threads | 208, 217, 219 | 47, 49, 49 | 27, 29, 29 |
| One loop, with [less to do](less-for-each-loop.md), on another VM | 145, 148, 146 | 42, 39, 42 | 22, 20, 22 |
| Six loops, on two other VMs | 117, 119 | 50, 50 | 3.5, 3.8 |
| **Six loops, each kept to a core** | **102, 88, 108** | 51, 50, 56 | **3.6, 3.5, 4.0** |
| Six edges of one core, on another VM | 94 | 57 | |
| The lean server | 72, 67, 78 | 29, 28, 30 | |
| h2o | 155, and 176 on another VM | 38, 41 | |
| nginx | 138 | 38 | |

**Keeping loops to cores** was tried from outside, in turn on one VM. Free loops took 116, 119 and 130 ms, and pinned ones 99, 109, 94 and 93. The likely cause is that the kernel wakes two loops on one core, which was not traced.
Pinned loops take about a tenth more processor time, perhaps since more of them then run at once. It is done only where the edge has exactly a core for each loop to itself.
The guess that the control loop and the compositing threads were waiting behind viewer loops was wrong: with those at `nice 5`, pinned loops took 109 and 94 ms, and free ones 116 and 130.

| Other rows | Release 0.7.0 | Six loops | Beside it |
|---|---|---|---|
| 6,000 in HD, before pinning | | 266 ms, 1,271 µs, 25 shared | The lean server: 237 ms, 1,077 µs |
| The same over HTTP/2 | | 264 ms, 1,331 µs, 25 shared | |
| Browsers on low-latency HLS over HTTP/2 | 3,000 get 64% of their segments | 4,200 get all, in 209 ms, for 2,096 µs, 20 shared | Before pinning, 7,000 got 84%. On a busy host 4,200 took 284 ms. |
| Joins a second, of 12,000 offered | 3,849 | 7,789, and 7,566 before pinning | |

| 700 HD viewers a core | 1 core | 4 | 16 | One core's cost over 16's |
|---|---|---|---|---|
| Free loops | 124 ms, 1,123 µs | 170 ms, 1,160 µs | 238 ms, 1,388 µs | 0.81 |
| Pinned loops, on another VM | 166 ms, 1,289 µs | | 231 ms, 1,545 µs | 0.83 |

Sixteen loops delivered every segment, and left 22 to 25 µs a viewer on the control loop. That would be 70% full at about 60,000 viewers. The most that each size carries was not searched for, so the ratio is of costs.

## What stands in the way

| Goal | As a ratio to the lean server | Measured | |
|---|---|---|---|
| A burst of stand-ins | 1.19 | 1.31 to 1.42 | Missed |
| A stand-in's processor time | 1.47 | 1.78 to 1.86 | Missed |
| On a shared thread: a stand-in; HD | 0.18; 0.038 | 0.13; 0.023 | Met |
| HD's processor time; HTTP/2 above that | 1.15; 10% | 1.18; 5% | Missed; met |
| 7,000 browsers | | 4,200, on cores that are 1.7 to 2.7 times slower | Not shown |
| 8,000 joins a second | | 7,789 on those cores | Nearly |
| 16 cores carry 0.85 of 16 times one | | 0.81 to 0.83 | Missed |

- **Stand-ins.** In a profile on a busy host, the kernel had 40% of the time, our own code 42%, and the allocator and the cipher 4% each. No function of ours had over 1.5%: the first were `playback_monitor::history_of`, `read_records`, `standing_orders::note` and `wait_list`.
  Most of those look like the first touch of a viewer's memory. So the 21 µs above the lean server would have to come from keeping a viewer's state together, and no one change will give it. Six loops cost more than one did in all, since the control loop and the disk are now 12%.
- **Browsers.** The kernel had 38%, the cipher 21%, our code 19%, nghttp2 13% and the allocator 4%. Framing HTTP/2 ourselves could gain 13% at most. One write for a part, its sound and their playlists is untried.
- **Sixteen cores.** The viewers had only 14 cores of the same VM, and with all 32 vCPUs busy, pairs of them probably share a core. The lean server was not run at 16, so the machine's part in that loss is not known.
- **HD across a network, and BBR against CUBIC,** have not been played with large edges.
