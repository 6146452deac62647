# Less for each loop to do: one system call fewer, and another allocator

**The problem.** On six cores, an edge's burst to 18,000 stand-ins lasts as long as its one loop needs, and the write threads wait. Whatever the loop does for each viewer will also be each viewer loop's cost, [once there are several](loops.md).

**Method.** `bench/cores/compare.py --rows stand-ins --servers edge`, with one edge on six cores and light viewers on eight, on an idle VM of 32 AMD EPYC vCPUs. Two variants ran at a time, and changed halves each round. Cells are three runs.
The burst is the wait of the slowest 1% in the median segment. Processor time is for each viewer and 2 s. The whole first round ran slow, so compare within a position.

| Variant | Burst, ms | All threads, µs | The loop, µs | MiB |
|---|---|---|---|---|
| Before | 236, 222, 217 | 58.2, 47.8, 47.5 | 37.3, 27.7, 27.6 | 384, 378, 382 |
| No `TCP_INFO` for each response | 205, 150, 172 | 48.3, 41.2, 44.7 | 27.3, 22.5, 24.7 | 392, 355, 354 |
| mimalloc alone | 208, 182, 192 | 46.6, 39.7, 43.2 | 26.5, 21.7, 24.2 | 296, 279, 280 |
| Both | 132, 122, 155 | 41.7, 35.0, 41.2 | 22.2, 17.4, 21.8 | 290, 273, 274 |
| **Both, keeping freed memory for 10 s** | 145, 148, 146 | 41.9, 38.9, 42.3 | 22.3, 19.6, 22.1 | 399, 404, 411 |
| That, with huge pages | 146, 122, 134 | 40.7, 35.1, 38.1 | 20.4, 16.7, 18.9 | 432, 381, 384 |
| That, following no response at all, which is only a bound | 120, 109, 128 | 37.5, 33.8, 36.3 | 17.9, 15.4, 18.0 | 432, 366, 353 |
| No `TCP_INFO`, and glibc's allocator with huge pages | 152, 150, 145 | 41.4, 38.3, 41.6 | 21.1, 19.8, 22.2 | 378, 338, 378 |

By the medians, dropping the call takes 23% off the burst by itself, and mimalloc 14%. Together they take off 34%, and 20% of the loop's time.

## The system call

A response that has expired is not withdrawn if its reader set the pace. That is judged by two of the kernel's counters, which [had to be noted for each response](bugs/old-pause-excused-a-held-up-segment.md), in the burst.
Nearly every response arrives long before it could expire. So the counters are now read when a piece that is still on its way first comes within 1.5 s of its expiry, and the judgement covers the time from then.
A process that was stalled through all of that has no earlier reading, and goes by whether the receive window is shut.

The guess that the two `std::function`s of a response mattered too was wrong. With mimalloc, following nothing at all saves only 0.9 to 2.5 µs more, and that bound includes the `SIOCOUTQ` which confirms each delivery, and the look-ups of the lease.
Copying the functions was 1% of the loop in a profile with glibc. They stay.

## The allocator

[An earlier trial](roofline.md) found no gain from mimalloc, on edges of one core with fewer viewers, where the kernel's send hides it. With 12,000 viewers and write threads, `malloc` and `free` were 9% of the loop.

Only the server and the benchmarks' own servers link it. The edge had told glibc to keep freed memory, so that the large buffers of each segment cost no page faults. mimalloc is told the same for 3 s, which is longer than a segment. The table's 10 s gained stand-ins nothing and cost 120 MiB, so this rests on the earlier finding, and has not been timed with HD by itself.

Huge pages take another tenth off the loop. They are left off, since each thread of each node would hold megabytes more, and a rehearsal runs hundreds of nodes on one host. `MIMALLOC_LARGE_OS_PAGES=1` in an edge's environment turns them on.
They are worth trying again when a host has one edge with a loop on each core.

## Scans

These were the scans in a profile of 12,000 stand-ins, whose loop took 31 µs a viewer.

| Once a second, over every viewer or connection | Share of the loop |
|---|---|
| The census | 1.7% |
| Viewers by match, for the status | 1.5% |
| The server's sweep, with each response's expiry | 1.7% |
| Placement's walk over the slots | 0.7% |

The server's second walk, for pinned buffers, is now skipped while a running count says that no connection is blocked. That is too small to time.

The others stay. They ask who has been silent for 3 s, which changes with no event, so a running count needs a list in order of last request. Moving a viewer in that list touches two other slots for each request, and the scans'
cost is likewise their cache misses. So it would gain well under the 1 µs that the first two take together, which is less than the benchmark's noise. They also divide among the loops.

## Beside other servers, with one loop

These are commit 9b67bd1a, which also has [the mirror](loops.md#the-mirror), on six cores of another VM of that kind. Two trials ran at a time, each with eight cores of viewers and three segments measured.
**Its host was busy:** the vCPUs waited 59, 1,149 and 267 s in the three rounds, of about 2,500 s used. So these give the order of the servers, and are no figures for the docs. A dash means that over 1% of the viewers never got the segment.

| Row | Server | Burst, ms | All threads, µs | Busiest thread, µs |
|---|---|---|---|---|
| 18,000 stand-ins | One edge | 165, 221, 202 | 46, 60, 53 | 24, 35, 28 |
| | Six edges | 103, 176, 136 | 56, 73, 68 | 9, 12, 11 |
| | Lean | 77, 171, 154 | 29, 37, 34 | 5, 7, 6 |
| | h2o | 188, 172, 179 | 44, 45, 41 | 10, 8, 10 |
| | nginx | 131, 201, 110 | 38, 49, 32 | 7, 9, 6 |
| 6,000 in HD | One edge | 222, 2,007, 369 | 1,134, 1,632, 1,622 | 178, 258, 256 |
| | The same before these changes | 222, –, 512 | 1,142, 1,579, 1,589 | 171, 234, 237 |
| | Six edges | 252, 2,062, 250 | 1,322, 1,853, 1,351 | 218, 310, 239 |
| | Lean | 440, 591, 452 | 1,074, 1,383, 1,128 | 193, 236, 196 |
| | h2o | 283, 2,206, 355 | 1,398, 1,865, 1,427 | 266, 326, 298 |
| | nginx | 1,403, –, 451 | 1,719, 1,952, 1,735 | 333, 329, 306 |
| The same over HTTP/2 | One edge | –, –, – | 1,280, 669, 1,306 | 317, 173, 315 |
| 3,000 browsers | One edge | –, –, – | 1,278, 1,395, 1,396 | 627, 619, 628 |
| | The same before these changes | –, –, – | 1,381, 1,233, 1,315 | 643, 625, 638 |
| | Six edges | 213, 197, 140 | 2,725, 2,632, 2,201 | 439, 450, 387 |

One edge took 3,893, 2,282 and 4,857 joins a second.

- **HD gained nothing.** Its time is the cipher's and the kernel's. The loop's part was 4 to 10% higher in all three pairs, which is within this host's noise and has not been traced. The edge held 34 to 47 MiB more.
- **The one loop is what stands in the way.** Over HTTP/2 it is full: 627 µs for each of 3,000 browsers is 94% of the period. They got 49 to 63% of their segments, against 50 to 72% before, and six edges gave them all. Such a row's processor time is for work that was not finished.
- **The lean server's burst in HD is longer than the edge's,** though it uses less processor. That has not been traced either, so its burst is no floor here. Eight cores of viewers may also be too few for that row.
- The six edges answered 772 to 2,027 requests in HD with errors, and still delivered every measured segment. The benchmark counts errors from the first join on, and does not say which they were.
