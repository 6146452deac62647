# An edge is to have a loop on each core, and these are the parts that it stands on

**The problem.** An edge keeps everything on one loop, and lends sockets to write threads. With stand-ins, 64% of its processor time was on that loop, and six cores
shortened a burst only three times. With 3,000 browsers on low-latency HLS over HTTP/2, an edge of six cores missed 5 to 11% of the segments while five cores were nearly idle.
Six edges of one core served them all. [less-for-each-loop.md](less-for-each-loop.md) has the benchmark.

| Design | Why not |
|---|---|
| A process for each core | It works, and is the benchmark's control. But each core is then a node, with its own port, shards, copy of each base and bands. 1,000 hosts of 64 cores would make a map of 64,000 nodes. |
| One loop that gives workers plans of what to send | Every request still crosses one loop, and stock players ask at their own moments, so there is nothing to plan. |
| A listening socket for each loop, with no affinity | A player with three connections would take three places and three leases. |
| **Each session belongs to one loop, and its sockets follow it** | Chosen. Delivery stays single-threaded. |

The parts below were built one at a time. Each is in use, with one viewer loop that shares the control loop's thread. **No edge runs several loops yet,** so none of them has a gain of its own.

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

**Memory files** stay one set for each thread. They serve plain HTTP only, and each write thread has had its own copies all along. A loop copies 1.5 MB once a segment, and then shares no page's reference count with another core. That is reasoned, and not measured.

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

The peers' health is not mirrored yet. It is still read directly.
