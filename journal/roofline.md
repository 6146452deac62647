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

## The result

On Zen 3, against cd23e78. The sections below have the runs.

| Over HTTPS, unless stated | Goal | Result | What is left |
|---|---|---|---|
| Viewers a core, against nginx | 4 times | 3.3 | 4%: the benchmark's lean server reaches 3.4 |
| The same on plain HTTP | 4.5 times | 3.2 | 4%: it reaches 3.3 |
| The burst, 9,000 an edge | 0.54 | 0.55, and 31 to 33 µs | That server takes 19 µs. Two thirds are the kernel. |
| The period, 9,000 an edge | 0.5 | 0.49 and 0.51 | That server takes 27 µs to our 57, with no replicas |
| The period, 1,200 an edge | 0.49 | 0.79 | [A flat profile](#the-profile-at-1200) |
| Memory, 9,000 an edge | 0.33, or 130 MiB | 0.48, and 150 MiB | By arithmetic, about 65 MiB is the last 12 s of composites |
| 1 MB segments | 2.4 | 1.1 to 1.3 | The kernel is 60%. The cipher is 27%, since it has no wide code for Zen 3. Not timed on Zen 5, nor against nginx with bands. |
| A join | 0.5 | 0.96 | Two handshakes in OpenSSL 3.0 |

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

**Over plain HTTP the new build seemed 6 to 11% slower than cd23e78.** Each ran its own benchmark, so only the new one had an MTU of 1,500. It also has standbys there now, and the send window. [Timed again](#plain-http-like-with-like), the gap was not there.

| Search on f7ee301 | Viewers: headline in ms |
|---|---|
| Touchline Edge, plain | 90,000: 373; 68,766: 342; 57,305: 318; **54,211: 286**; 51,358: 270 |
| Lean server, plain | 76,617: 320; **72,281: 294** |
| Lean server, HTTPS | 61,942: 316; **58,436: 298**; 55,129: 278. A viewer took 21 µs in the burst and 28 in all. |
| nginx, 100 ms lock, plain | **16,141: 275**, where the search was stopped |
| nginx, 100 ms lock, HTTPS | 16,558: 304; **15,621: 295** |

**A wrong guess.** To bring `make bench` under 15 minutes, we let three quarters of the HTTPS viewers join at 600 a second for each core. On Zen 3 those handshakes alone fill a core, and the search
ended at 21,000 viewers. At 84,000 there were 4,927 late segments, so that storm of joins broke promise 4, with the load generator 216 ms behind too. The rate is 150 again. The HTTPS figures of nginx and the lean
server are from the quick joins; they make one handshake a viewer and not three.

## Plain HTTP, like with like

60,000 viewers on 12 cores, on a quiet Zen 3 VM, in turn, with a new seed for each round and no violation. *New* is 1a5c5e4.

| Headline, ms | Three rounds |
|---|---|
| cd23e78, with loopback's own MTU | 274, 262, 273 |
| cd23e78, MTU 1,500 | 274, 261, 278 |
| New, MTU 1,500 | 273, 262, 282 |
| New, loopback's own MTU | 268, 265, 292 |
| New, no standbys | 268, 291, 285 |
| New, no send window | 273, 274, 290 |
| New, with `Touchline-Pause` and gathered reads | 278, 267, 270 |
| And huge pages for the heap | 276, 254, 277 |
| Or LTO | 273, 270, 280 |

We had expected the MTU to be the cause. None of the three suspects shows, and neither does the gap. cd23e78's own three runs had spanned 15%, which is more than the gap was.

## Wake-ups, tickets and the allocator

1,200 viewers an edge, on the same VM, three variants at once on different cores. Rows down to the fifth each add to the last, and the rest each add to the fifth.

| µs a viewer, three runs | Burst | Period | A join | Kept |
|---|---|---|---|---|
| cd23e78 | 51, 53, 52 | 115, 116, 118 | 1,859, 1,837, 1,820 | |
| 1a5c5e4 | 43, 41, 41 | 92, 94, 92 | 1,843, 1,796, 1,806 | |
| `Touchline-Pause` | 37, 38, 36 | 113, 113, 114 | 1,843, 1,788, 1,824 | Yes |
| Long polls are read every 10 ms | 37, 39, 38 | 100, 99, 103 | 1,906, 1,845, 1,833 | Yes |
| Standby waits end together, and no ticket follows a resumption | 40, 37, 42 | 104, 97, 103 | 1,880, 1,833, 1,829 | Yes, though within the noise |
| Huge pages for the heap | 38, 37, 37 | 100, 94, 98 | 1,831, 1,828, 1,806 | No: 5 MiB more |
| LTO | 36, 38, 37 | 87, 99, 101 | 1,909, 1,821, 1,806 | No |
| mimalloc | 36, 38, 40 | 87, 97, 97 | 1,841, 1,800, 1,775 | No |
| glibc with no fast bins and a larger thread cache | 37, 38, 37 | 88, 99, 100 | 1,856, 1,787, 1,779 | No |

The last three ran together, and their first run was low for all three, so that was the host.

**The pause moves requests out of the burst, and so each wakes the loop by itself.** That cost 21 µs a viewer. [Gathering](../src/http/read_gatherer.h) takes 13 of them back. An earlier trial muted all clients,
which delayed every join and change. Now only a long poll that has just been held starts a pause, and any response ends it. On another VM, pauses of 10, 25 and 50 ms gave
93, 99, 98; 93, 95, 100; and 95, 96, 98 µs. So what is left of the cost is not wake-ups, and the shortest stays.

**A join** makes 2.01 connections. Each host has its own certificate by default, and a ticket may not be offered to another, so the standby's handshake is full unless edges share a certificate.
[Resuming saves the server nothing](https-joins.md), and that page has the groups. But issuing a ticket took a fifth as long as a handshake, by `perf`, and each connection got one. Now a standby gets none. Joins then took
1,733, 1,742 and 1,633 µs, on another VM, and in turn with cd23e78 they are 2 to 5% cheaper where they had been level. Halving a join needs the standby's handshake gone, and the standby is what makes failover quick.

**Memory.** Keeping composites for 8 s and not 12 would save about 19 MiB at 9,000 viewers, by arithmetic. But stock players run up to 10 s behind, and would have theirs made again, so it stays.
Composites could also share their base's bytes, but they stand for an encoder's output, which is opaque.

## The whole benchmark

`make bench` took 831 s, for 35 trials, on a quiet Zen 3 VM. The code was 86e8a38 with 0e97869, so it lacked the pacing of each socket. [That release's page](fourth-release-figures.md#viewers-a-core) has the table.
Its trials had added up to about 20 minutes. Now two thirds of an HTTPS audience join at twice the rate, a trial watches for 10 s and not 12, and the search allows for the fixed part of a wait. Our own rows and the floor's took two or three trials each.

| Viewers: headline in ms | HTTPS | Plain HTTP |
|---|---|---|
| Touchline Edge | **60,000: 297**; 63,600: 323 | 66,000: 287; **70,534: 299**; 74,766: 307 |
| The lean server | **62,264: 291**; 66,000: 301 | **73,584: 289**; 78,000: 305 |
| nginx, 100 ms lock | 16,800: 284; **18,239: 291**; 19,333: 324 | 18,600: 268; **22,028: 287**; 22,532: 342; 23,541: 324 |

A search stops within 6%, so the distance to the floor is known only to that.

## 3389c3a against the earlier releases

This Zen 3 VM's host was busy. Its cores waited 743, 246 and 58 s in all during the three rounds of the new build, and 4, 25 and 123 s during the older builds' headline runs. All had an MTU of 1,500.

| Headline on 12 cores, in turn, ms | 71f4d75 | cd23e78 | 3389c3a |
|---|---|---|---|
| Plain HTTP, 60,000 viewers | 435, 926, 893 | 279, 305, 314 | None, with 26,726 joins refused; 263, 292 |
| HTTPS, 54,000 viewers | | 305, 303, 333 | 352, 272, 296 |

| `bench/viewer_cost.py`, both at once. A dash means that over 1% never came. | cd23e78 | 3389c3a |
|---|---|---|
| 9,000 an edge: burst, µs | –, 56, – | –, 31, 33 |
| Period, µs | 220, 109, 121 | 156, 55, 59 |
| Memory, MiB | 211, 318, 312 | 115, 150, 153 |
| A join, µs, which the standby trap flatters in cd23e78 | 1,405, 1,626, 1,560 | 1,534, 1,861, 1,899 |
| 1,200 an edge: burst, µs | 85, 48, 49 | 55, 37, 38 |
| Period, µs | 199, 128, 120 | 162, 101, 95 |
| A join, µs | 1,855, 1,664, 1,697 | 1,845, 1,580, 1,661 |
| 1 MB segments, Gbit/s a core | 3.8, 4.1, 5.0 | 4.3, 4.6, 5.9 |

In the first round at 9,000 only 6,918 and 7,764 viewers an edge got in, with 6 and 5 violations, whose kind was not kept. No other run had any. With 1 MB segments, over 1% never came in every run but the new build's third,
and in the second round both builds admitted only about three quarters.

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

### The profile at 1,200

`perf` on a busy Zen 5 VM, before the pause and the gathering, with the load controller's limits lifted. The shares overlap a little.

| Share of an edge's CPU over the period | % |
|---|---|
| Sends to viewers and peers, in the kernel | 22 |
| `epoll_wait`, mostly switching tasks | 13 |
| Messages from peers, half of them the session store's | 12 |
| Reading and holding requests, apart from the kernel's part | 10 |
| The disk's thread, for about 23 flushes a period, most of them for changes | 8 |
| `malloc` and `free` | 7 |
| Compositing at cost 1 | 5 |
| `recv` | 5 |

A trace of what woke the loop put peers' messages first among the nodes' own causes, and next the timers that emulate the distance between sites, which a real deployment does not have. Periodic timers were about a tenth.
By arithmetic, keepalives are 80 of the messages in a period each way, and the standby's alarm needs them. No one change here is worth more than a few percent.
