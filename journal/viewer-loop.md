# The loop that serves viewers

All of an edge's load comes at once: every 2 s it answers every viewer, and each asks again at once. What counts is
the CPU of one answer, and what else gets a turn meanwhile. `experiments/viewer_loop` has each option, run under the
real load generator with every answer checked, on a quiet VM with 32 vCPUs (AMD Zen 3).

## Asio, our own loop, or io_uring

One core, 12,000 viewers, 4 KB each, three runs.

| Server | Slowest 1%, ms | CPU a write, µs | CPU a request and answer, µs |
|---|---|---|---|
| Bare epoll: no parsing, one prebuilt answer | 118 to 127 | 8.3 to 8.6 | 10.9 to 11.8 |
| The same with io_uring, 256 writes a call | 106 to 118 | 7.8 to 8.0 | 10.3 to 11.1 |
| **Ours:** epoll, Beast's parser, every limit | 123 to 161 | 10.0 to 10.9 | 12.5 to 13.7 |
| Asio, with Beast's whole messages | 161 to 205 | 12.1 to 14.4 | 17.9 to 21.6 |

We kept our own loop. It is about 2 µs from bare and a third cheaper than Asio, and it lets other nodes and timers go
before viewers. io_uring is a real gain, of about 0.6 µs a write: the cost is the TCP stack, not the system call. That is
about 1% of an edge's burst, which does not pay for a second way of writing that containers often forbid.

## Lending the shared bytes instead of copying them

`sendfile` from a file in memory gives the socket the composite's own pages, at the price of a second call for the viewer's part.
The bare server on 12 Zen 5 cores, one run each (`sendfile_server.cpp`):

| CPU a write, µs | 4 KB | 30 KB | 500 KB |
|---|---|---|---|
| Copied | 7.3 | 9.9 | 190 |
| Lent | 8.1 | 9.5 | 85 |

We had hoped for a gain at 4 KB, and it is a loss. At 500 KB it halves a write, but making the file costs about one, so only popular
combinations would gain. Copying and its allocation are about 7% of the product's burst at that size, and HTTPS could not use it. We left it, until bands made the base the same for everyone: see [thin-links.md](thin-links.md#gbits-a-core).

## Reading during the burst

We expected requests read during the burst to delay it badly. In the server alone they hardly do: 123 to 135 ms with
reading, and 123 to 161 ms without. An edge also checks a token and a receipt for each request, so it still defers
them; that was not measured by itself. At first a deferred request still woke the loop, only to be put aside. Now the
viewers' sockets are muted, unless an answer is waiting for its client to read.

## Many cores

A loop for each core would have split slots, leases and composites between threads, and we did not build it. Instead
only the write, with its encryption, goes to other threads, 64 answers at a time. The loop then spends about 1 µs on an
answer instead of 9, and eight threads finish 18,000 answers 3.5 times sooner than one. That is far from eight, and the
whole process spends 1 to 4 µs more on each. We did not find out how much of the rest is the generator's.

The queue puts time between the check of a viewer's lease and the write. So an answer that has waited 400 ms, in a
frozen process say, is never sent, and its connection is closed.

## Pacing

TCP paces one connection, not a thousand that each send four packets. Through a token bucket of 1 Gbit/s with 4 ms of
queue, an unpaced burst had the same median as a paced one (23 to 25 ms against 26 to 28) and five times the 99th
percentile. The bucket was on the sender's own interface, not in a switch. Pacing is off unless the operator gives the
link's speed, since the server cannot know it and a wrong guess would make everyone late.

## What the tests and the experiment found

| Found by | Fault | Fix |
|---|---|---|
| Splitting requests at random | Beast 1.81 asserts on a valid empty chunked body that arrives in pieces, so any client could stop a node. | Its assertions were turned off in that one file, [until later](bugs/requests-that-were-misread.md). |
| The certificate test | A file rewritten just after it was read can keep its time, and the change was missed. | Contents are compared. |
| 12,000 HTTPS viewers on one core | The run collapsed under its handshakes. A turn was 64 sockets whatever they cost, so timers and peers would have waited too. | A turn of viewers' work ends after 2 ms, and accepting queues with it. That audience was not run again. |
| HTTPS seeming to cost 2 ms an answer | One plain request to the TLS port left its connection open and readable, and the loop spun until the timeout. The peer port had the same fault. Latency looked normal; only the CPU figure showed it. | The first TLS error ends the connection. |
| The first runs with reading during the burst | Wrong bytes, from the experiment's own server: it answered requests for the next segment. | It now sets the burst's viewers apart first. |
