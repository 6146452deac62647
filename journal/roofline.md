# An HTTPS viewer against the roofline

## The roofline

A lean server was written to find out what is left: one that checks tokens and receipts, writes to five replicas, flushes a log, and sends
keepalives and standby answers, but has no feed, repair, placement or limits. No real server will reach it. On one busy Zen 5 VM, at cost 1, in CPU time:

| Over HTTPS | cd23e78 | That lean server | Goal | What bounds it |
|---|---|---|---|---|
| A viewer in the burst, 9,000 an edge | 24 µs | 11 | 13 | One `send`, with the receiver's stack that loopback charges to it: 8 to 12 µs |
| Over the period, 9,000 an edge | 56 µs | 14 | 28 | The same, and one `recv` |
| Over the period, 1,200 an edge | 82 µs | 17 | 40 | An edge with ten viewers took 19 of the 82. |
| An edge of 9,000 viewers | 396 MiB | | 130 | Five sessions' records and two connections for each viewer |
| 1 MB segments, for one core | 9.3 Gbit/s | 25 to 28 | 22 | The kernel's copy and TCP, at both ends. The cipher and one copy alone would allow 120. |
| A join, on all machines | 1,100 to 1,500 µs | 320 to 520 | 650 | One handshake. With its standby a viewer makes two, which is 640 to 1,040 µs. |
| Viewers a core, against nginx | 2.2 to 3.0 times | | 4 times | Compositing, which is half of a burst and may not be made cheaper |

[The benchmark's lean server](../docs/benchmark.md#the-lean-server) is a second one, which the product's own load generator can check. It composites, which the first did not,
and has no replicas or standbys, which do not fall in the burst. The floor used to be computed from the time of a composite and of a bare write over plain HTTP. That
hid HTTPS, and assumed that all cores finish together.

## What each change gave by itself

`bench/viewer_cost.py`, on a Zen 3 VM with 32 vCPUs. The variants ran at the same time on different cores, and swapped cores between runs. *Direct records* is 6468354,
which has [our own record layer](tls-records.md) and the first changes to the ledger's traffic.

| Three runs each | cd23e78 | Direct records | Change |
|---|---|---|---|
| 1,200 an edge: burst, µs | 51, 56, 48 | 42, 48, 38 | −18% |
| Period, µs | 139, 126, 111 | 109, 100, 89 | −20% |
| Memory, MiB | 83, 82, 83 | 56, 55, 55 | −33% |
| A join, µs | 1,871, 1,875, 1,760 | 1,974, 1,879, 1,827 | +3% |
| 6,000 an edge: burst, µs | 51, 51, 58 | 39, 35, 56 | Overloaded, see below |
| Memory, MiB | 216, 244, 222 | 97, 122, 97 | −54% |
| 1 MB segments, 150 an edge: period, µs (one run lost) | 1,658, 1,658 | 1,325, 1,298 | −21% |

Those runs at 6,000 let 400 viewers a second join each edge, which is three quarters of such a core. All six refused some joins, and two had violations, 1 on cd23e78 and 24 with
direct records, whose kind was not kept. So they show only the memory. The script now lets 250 join.

| Tried on top of direct records | Without | With | Kept |
|---|---|---|---|
| Keeping standbys past half the open files; 6,000 an edge, period, µs | 154, 78, 97 | 61, 82, 60 | Yes. The 82 was overloaded by its joins, as all three without were. |
| The same; connections opened in 60 s by 2,250 viewers, with 1,400 files an edge, against cd23e78, one run | 6,644 | 4,646 | |
| Prefetching a connection's keys, and holding them beside its other state; burst, µs | 29.2, 37.8, 29.5 | 32.6, 35.5, 29.2 | No |
| Sealing 256 KB for each `send` and not 64; 1 MB segments, period, µs | 1,325, 1,298 | 1,325, 1,366 | No, and a slow reader would hold four times as much |
| CUBIC in place of the host's BBR; the same | 1,325, 1,298 | 1,062, 1,033, 957 | No. It is the host's setting, and was not tried with delay or loss. |
| Naming only a response's own headers in `Access-Control-Expose-Headers` | 237 bytes | 83 bytes, for a segment | Yes. It is nearly 3% of a 4 KB segment's response, and was not timed. |

**Standbys.** They were refused once half the files were in use, to keep room for displaced viewers, and each refused player shook hands again every 40 s. Now every one is
kept, and the newest is closed when a caller needs its place. Closing the oldest would bring its player back at once, since a player waits 40 s from when it last asked.
With 700 viewers an edge and room for 1,000 connections, no join was refused and no promise broken.

Earlier trials, on Zen 5, that were not worth keeping:

| Tried | Burst | Period | Why not |
|---|---|---|---|
| PGO with LTO | −6% | −3% | It needs a second build and a rehearsal to train it, in every CI run. |
| Reading viewers at most every 10 ms | Noise | −3% | It delays every join and change. |
| mimalloc; jemalloc | 0; −3% | −2%; −1% | |
| io_uring; a loop for each core | 0 | 0 | |
| One streamed response, and no receipts, in the lean server | 0 | −3 µs | It is another protocol. |

## All together, against the earlier releases

f7ee301, which also has the new load controller and standbys over plain HTTP, on Zen 3 VMs with 32 vCPUs.

| `bench/viewer_cost.py`, both at once, three runs | cd23e78 | f7ee301 |
|---|---|---|
| 9,000 an edge: burst, µs | 61, 51, and once over 1% never came | 44, 36, 36 |
| Period, µs | 137, 114, 93 | 67, 56, 55 |
| Connections a viewer | 3.7, 3.5, 3.4 | 2.1, 2.1, 2.0 |
| Memory, MiB | 303, 303, 315 | 148, 145, 149 |
| A join, µs | 1,379, 1,481, 1,622 | 1,906, 1,910, 1,781 |
| 1 MB segments, 300 an edge, Gbit/s a core | 5.1, 5.5, 5.7; over 1% never came | 6.5, 7.0, 7.2 |

At 9,000 cd23e78 is in the standby trap, and its period has those handshakes in it. The script takes the period's cost out of the join's, so that makes its join look cheaper too.
The runs at 1,200 gave the load generator only two cores. Five of the six refused joins and had violations, on both builds, so they are left out.

| Headline on 12 cores, in turn, ms | 71f4d75 | cd23e78 | f7ee301 |
|---|---|---|---|
| Plain HTTP, 60,000 viewers | 417, 442, 394 | 273, 237, 265 | 299, 263, 282 |
| HTTPS, 45,000 and 51,000 viewers, one run each | Its rehearsal has no HTTPS | 269 and 286 | 244 and 271 |

**Over plain HTTP the new build is 6 to 11% slower than cd23e78.** Each ran its own benchmark, so only the new one had an MTU of 1,500. It also has standbys there now, and the send window. Which of the three it is was not found.

| Search on f7ee301 | Viewers: headline in ms |
|---|---|
| Touchline Edge, plain | 90,000: 373; 68,766: 342; 57,305: 318; **54,211: 286**; 51,358: 270 |
| Lean server, plain | 76,617: 320; **72,281: 294** |
| Lean server, HTTPS | 61,942: 316; **58,436: 298**; 55,129: 278. A viewer took 21 µs in the burst and 28 in all. |
| nginx, 100 ms lock, plain | **16,141: 275**, where the search was stopped |
| nginx, 100 ms lock, HTTPS | 16,558: 304; **15,621: 295** |

**A wrong guess.** To bring `make bench` under 15 minutes, we let three quarters of the HTTPS viewers join at 600 a second for each core. On Zen 3 those handshakes alone fill a core, and the search
ended at 21,000 viewers. At 84,000 there were 4,927 late segments, so that storm of joins broke promise 4, with the load generator 216 ms behind too. The rate is 150 again. The HTTPS figures of nginx and the lean
server are from the quick joins; they make one handshake a viewer and not three. The whole benchmark has not been timed since, and its trials add up to about 20 minutes.

## What is left

`perf` on the edges, with direct records and before the other changes. It was a Zen 3 VM whose cores waited a tenth of the time for their host, so read the shares and not the sums.

| µs a viewer | 9,000: burst | 9,000: the rest | 1,200: all | 1 MB segment | A join |
|---|---|---|---|---|---|
| Kernel | 27.1 | 20.6 | 70.9 | 1,219 | 356 |
| Our code | 8.1 | 14.7 | 30.5 | 150 | 158 |
| libc, mostly `malloc` | 1.8 | 5.5 | 13.7 | 58 | 314 |
| The cipher | 3.1 | 1.0 | 4.6 | 537 | 15 |
| OpenSSL | 0.3 | 5.1 | 7.7 | 19 | 843 |
| All, with the other libraries | 41.6 | 50.5 | 136.8 | 2,025 | 1,735 |

- **The burst** is two thirds kernel. None of our functions takes over 1.3% of it.
- **The rest of the period** has one function of ours over 1%: merging five replicas' records, 1.9 µs. OpenSSL's part is the handshakes of refused standbys and of joins.
- **At 1,200** the loop wakes about 440 times between two bursts, by `strace`, nearly always for a timer or a message between nodes. Switching tasks alone is 15 µs a viewer.
- **A join** is half OpenSSL 3.0's two handshakes and their allocations, spread over hundreds of functions. Tickets are 5%. Only another library, or a standby that costs no handshake, would move it.
