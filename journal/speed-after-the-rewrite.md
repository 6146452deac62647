# Speed after the delivery core was rewritten

The rewrite had to be no slower than a79dc75. It was slower, and is now level; "The third look" has the latest figures.
Every timed run in this first part is from a Zen 3 VM
with 32 vCPUs, old and new in turn, with a new seed for each pair and every answer checked. None had a violation. `bench/compare.sh`
repeats them. A star marks a run in which the VM's cores waited over 10 s in all for their host.

| Headline, ms | a79dc75 | The candidate |
|---|---|---|
| Site of 25, 061d086 | 105, 117, 123 | 122, 130, 121 |
| 66,000 viewers on 12 cores, 061d086 | 255, 263, 264 | 288, 275, 296, and only about 64,000 got in |
| 66,000 viewers, 8d3d73c | 287, 265, 282 | 303\*, 294, 348\* |
| Site of 25, ea1660e | 115, 113, 112 | 115, 133\*, 136 |
| 66,000 viewers, ea1660e | 264, 272, 273 | 266, 268\*, 282 |

Viewers a core is now within the old range, by the median. The full site is not shown to be as quick: one run tied and two were
18% slower. The server's CPU is 28 to 45% higher in runs this short, which are mostly joins, and about 20% higher once all have joined.

## What we found

**A surge of joins passed for overload.** At 061d086 up to 5,700 joins were refused, and two runs of three sent about 1,000 plain
segments. Logging each cause, on a busy machine, showed the estimate of a write's cost tripping it. A handful of responses was
charged for its wait for the loop's turn, and that was multiplied by every viewer. That wait is now left out. For the plain segments
we blame a new viewer's 300 ms poll, which can end early in a burst and then gave up its whole combination. Without overload, that now needs
the segment to be 300 ms old. Both were changed together, and neither symptom came back in the six timed runs.

**Prefetching had been worth something after all.** We had removed it because it had never beaten touching viewers 32 at a time, but
the rewrite did neither. By `perf`, with 7,000 viewers an edge, our own code took 9.4 ms of a 205 ms burst in a79dc75 and 20.7 ms
after the rewrite. The difference was four cache misses in a row: request, viewer, connection and lease. Reading each kind for 32
requests at once brought it to 13.1 ms, with no hook in the sessions or the HTTP server.

**libcurl cost every node 4 MiB,** and took the mean of an idle site's processes from 22 to 28 MiB. It is now a module that only
`jwks_url` loads. An idle edge takes 20.7 MiB and 0.78% of a core, against 17.2 MiB and 0.69%.

**A viewer takes more memory:** 3.3 KiB against 1.3. Each member now has a record on three replicas, which we suspect but did not
measure. This misses the goal of 2 KiB. It is rough: it is from a shared, busy machine, where the new code admitted only 39,853 of
60,000 viewers who came at 5,000 a second, and 32,590 in a second run, in which it logged overload. a79dc75 admitted all in its one run there.

**Wrong guesses.** Nearly five times the 204s looked like the cause, but they are new viewers' polls and the end of the run. The
sessions' rounds send 40% more messages, yet take 0.2 ms of a burst, as before. With 14 edges, a burst's CPU was 70 ms before and 72 after,
so we do not know what slows the full site. Each owner renders exactly the same composites as before.

## The second look: it is the number of messages

We profiled both builds with `perf` and DWARF stacks, apart for the joins and for steady watching, and read the mesh's counters.
The counts are for 25 edges and 15,000 viewers, before any change.

| Messages sent by all edges | a79dc75 | c6a7c8c | Why |
|---|---|---|---|
| Sessions, while joining | 21,700 | 114,700 | Three requests and three replies a join, for the member's record |
| 204s | 15,000 | 70,500 | A new viewer polled every 300 ms to learn when segments come |
| Flushes, while joining | 2,100 | 5,200 | Members' records |
| Keepalives, in about 15 s of watching | 0 | 19,000 | Ten a second to each fallback |
| About composites, in the same time | 7,500 | 12,400 | A progress report to every peer as each burst began |

A small message costs about 50 µs of CPU at its two ends together, whatever is in it: a third is OpenSSL with cold caches, and most
of the rest is the kernel. The sessions' own code is about 5% of the loop. So no function stood out, and the first look missed it.

| Change | Effect | Kept |
|---|---|---|
| A first segment says its age | 204s a viewer fell from 4.7 to 2; a79dc75 has 1 | Yes |
| No progress report as a burst begins, and composites sent together | Not measured alone here | Yes |
| Periodic timers share wake-ups, and answered requests' deadlines cause none | Wake-ups in 14 s of watching fell from 103,000 to 75,000, against 71,000 (8 shared cores, one run each) | Yes |
| Members' records in their own table, with no allocation | Records of sessions and members on an edge with 6,000 viewers fell from 8.1 to 4.3 MB, against 1.7 (heaptrack) | Yes |
| libsodium's HMAC, and one `SSL_read` a message | Checking a member token fell from about 3% of the loop in a surge to 2% | Yes |
| Joins' log rows wait 500 ms for a flush (fe05e43) | The disk thread's CPU in a surge fell from 1.5 to 0.9 s | No: a power loss at every replica would forget five times as many joins |
| Start overlapping admissions in batches, 20 or 60 ms | 0 to 8% of the loop in a surge, within the noise, for 11 to 40 ms on each join. Among 1,000 edges few joins would share a peer. | No: `experiments/join_cost/gather_joins.patch` |
| Let dense input wake the loop only every 1 or 2 ms | Wake-ups fell from 91,000 to 59,000 and 42,000, and CPU did not: 10.0, 10.3 and 9.7 s | No: `experiments/join_cost/coalesce_wakeups.patch` |

We had expected the last to win, since the profile's top line is the scheduler. We did not build asking only a majority of a member's
replicas: the others would differ in most buckets at every repair, and a dead one would delay joins.

**The result is closer, and still not level.** These are from the Zen 3 VM with 32 vCPUs. None had a violation. They include
fe05e43, which was taken out afterwards.

| | a79dc75 | 3ce1ed1 |
|---|---|---|
| Site of 25, headline in ms | 115, 117, 120 | 116, 127, 126 |
| Its server CPU, s | 71, 70, 70 | 82, 92, 88 |
| 66,000 viewers, headline in ms | 269, 265, 280 | 265, 289, 304 |
| Joins refused among them | 0, 0, 0 | 0, 1,739, 1,970 |
| An idle site's CPU in 12 s, and its memory | 4 to 5 s, 617 to 625 MiB | 5 to 6 s, 695 to 701 MiB |
| Seconds that the VM's cores waited for their host | 0.9, 1.3, 7.2 | 0.6, 6.2, 6.3 |
| Bytes a viewer, on a Zen 5 VM | 1,438, 1,227, 1,445 | 2,643, 2,661, 2,869 |

The pair on a quiet host tied. The second pair's host was busier for the new code, but the third's was not. Of a viewer's memory,
the two kinds of record take 0.7 KB and its connection 0.4; the rest is slots, queues and what the allocator keeps. The first look's
3.3 KiB came from another method, so the two cannot be compared.

**Past its limit the new code does worse.** We put 57,600 viewers on six edges that shared three cores, in 6 s, with 48 combinations.
a79dc75 admitted all, with headlines of 445 to 486 ms and nothing plain. 3ce1ed1 refused 8,000 to 16,000 joins and sent 47,000 to
100,000 plain segments, in three runs of three, though compositing took under 1% of the CPU. We suspect that it declares overload at
350 ms of writing, where plain saves nothing. We did not confirm that.

**`preload` stays.** A response's four records belong to four owners with different lifetimes: a connection can outlive its viewer's
slot, and a viewer can have 32 requests. We built no layout that joins them. Reading them for 32 requests at once saves 7.6 ms of a
205 ms burst, as measured above.

## A fairer comparison

Measured on ea2cd37, with the peers pinned. One trial each, of 10 s.

| Server | Viewers | Headline, ms |
|---|---|---|
| nginx, waking lock; the same, not pinned | 26,000 | 480\*; 476\* |
| nginx, 100 ms lock | 26,000; 22,000; 20,730; 20,096 | 379\*; 312\*; 287\*; 287\* |
| Touchline Edge | 71,910; 67,840; 64,000 | 305\*; 284\*; 280\* |
| The same, 4 parts | 64,000 | 168 |
| The same, 36,000 combinations and flat choices | 6,600 | 361 |
| nginx over HTTPS, 100 ms lock | 20,224; 19,080; 18,000 | 319; 290; 297 |
| Touchline Edge over HTTPS, 500 joins a second a core | 42,000; 21,000; 16,307 | 959, with 39,988 in; 367; 162 |
| The same at 150 joins a second a core, on ea1660e | 40,000; 32,000 | 270\*; 219 |

We expected the waking lock to win. A worker cannot wake another's requests, so each of twelve workers fetches each composite,
which presumably costs more than the polling that it saves. We did not time the 20 ms lock, no lock or Varnish again.

That is 3.3 times nginx against a goal of 4, and at least 2.1 times over HTTPS against 3. The floor was 10,751 and 13,233 viewers a
core, so four times nginx (6,900) is below it and the goal is not ruled out.

The first HTTPS trials lost to nginx. In a smaller run the serving cores were 95% busy while viewers joined, at 1.9 ms a join, and
the load generator took 6 ms. A viewer can need three handshakes (the join, its own machine, its standby), where nginx's needs one. We slowed the
joins for both, so that the row measures watching; nginx's figure is still from the faster ramp. The cost of joining stands, and is
the first thing to attack next.

## After the second look

On 557d7fc the full site's headline is 124 to 131 ms against 111 to 119, and 66,000 viewers wait 282 to 296 ms against 265 to 282. The host was quiet for all six
runs, so the gap is real. The refused joins are [explained](starved-edges.md#joins); the
headline's gap was not yet.

## The third look: one burst, thread by thread

We expected the slowest 1% to be waiting for something: a relay, a gathered composite, the join ramp. They are not. The worst window is an ordinary one,
and the slowest 1% come within a few milliseconds of the median edge's last composite. On one host, all 32 vCPUs are busy until then.

| Core-milliseconds in a full site's first 108 ms; Zen 3, four bursts in each of two runs | a79dc75 | With the new timers and fewer reports |
|---|---|---|
| Compositing | 1,547, 1,532 | 1,584, 1,511 |
| The edges' loops: kernel, TLS, our code | 703, 725 | 670, 710 |
| The viewers' own processes | 851, 869 | 872, 927 |
| etcd, origins and the rest | 28, 18 | 64, 65 |
| Idle | 295, 242 | 213, 210 |
| Headline, ms | 115, 120 | 118, 124 |

A third pair is void: the host kept the VM's cores waiting for 283 and 530 s. a79dc75 took 692 ms in it. Of the new code's three runs, two had no headline, since
over 1% never arrived or were plain, and one of those, with gathering off, had 699 violations. Our script did not keep their kind.

So a quarter of that figure is the load generator, and each build is timed with its own. The new player sets and cancels two timers a segment, and the
queue's B-tree was 7% of its time. Timers are now found by index. That and dropping the progress reports to peers who have just had a composite were the only
changes between the gap of 12% above and this one of 3%. The hosts differed too, so we cannot give them all the credit.

### Comparing within one run

Two runs on a small VM differ by 10%, which hid every effect that we were after. So `experiments/burst/scheduling.patch` (for bc6424e) changes the
tunables at every segment, and we compared 13 to 29 segments of each variant in one run. The standard error is then 1 to 2%. Each column is from one or two runs on a Zen 5 VM
with 8 vCPUs, and gives the mean of the segments' slowest 1% against that run's unchanged variant.

| Variant | 6 edges and their 7,200 viewers on 8 cores | 4 pinned edges, 32,000 viewers |
|---|---|---|
| Smaller batches and shorter gathering toward the end of the queue | −2%, −1% | −3%, 0% |
| Among the rarest, site peers' composites first | +1% | 0%, on top of the row above |
| Compositing goes on while the loop writes | −1% | +7% |
| Five batches out, and not two | −1% | |
| **Both of the last two** | **−8%, −9%, −6%; the median rose from 22 to 34 ms** | |
| Batches of 40 ms | −10%, −7%; the median rose to 52 ms | +3% |
| No stealing | | +3% |
| Writes sorted by when their viewers joined, for the kernel's locality (`write_order.patch`) | | −1% |
| **Prefetching all of each request, viewer and connection** | | **−3%** |

The 40 ms batches were meant as a control that had to lose. They won because the compositing thread never waited for the loop, which on a busy host is itself often
waiting for a core. Five small batches do the same at a lower price in the median. With one core for both threads it is a loss, as in
[burst-order.md](burst-order.md), so it applies only where an edge has more cores than compositing threads. Part of the gain is that the edge then takes CPU from the
viewers' processes, whose next requests can wait. A machine with whole cores to itself has as many threads as cores, and gains nothing from it.

The prefetching is at the edge of what we can measure, and [we had turned it down before](burst-goals.md#four-times-nginx-and-80-of-the-floor). It is kept because two
measurements now agree, and it needs one hook where the first form needed three.

We did not lower the viewers' priority or delay their requests. Either would improve the figure and not the product.

### The result

On 17423a8, five pairs on the Zen 3 VM with 32 vCPUs, with no violation, plain segment or refused join. [Another page](second-release-figures.md#one-full-site) has every run.

| Headline, ms: median, and range | a79dc75 | 17423a8 |
|---|---|---|
| Site of 25 | 116, and 114 to 132 | 115, and 112 to 119 |
| 66,000 viewers on 12 cores | 269, and 253 to 273 | 262, and 260 to 281 |

That is level, where we had aimed at 10% better. The full site gained less than its small model, and its median wait rose from 36 to 42 ms. Of the 12-core pairs the new code won three and lost two.

### Viewers a core

With the viewers on other cores nothing in the schedule helps, since no core is idle. Three pinned edges served 21,000 viewers under `perf` on two Zen 5 VMs, on busy hosts. The new code lost all eight
pairs, with 312 to 341 ms against 276 to 318. On a quiet host and without `perf`, it took 206, 224 and 215 ms against 213, 208 and 211.

| Milliseconds of each core, until 85% of the compositing is done | a79dc75 | The new code |
|---|---|---|
| Compositing | 128 to 147 | 131 to 139 |
| Sends to viewers and peers, in the kernel | 86 to 98 | 88 to 98 |
| Our code and libraries | 22 to 27 | 30 to 39 |
| etcd and the origins | 18 to 27 | 31 to 38 |
| Idle | 3 to 11 | 1 to 2 |

Our own share is about 1 µs a viewer higher, spread over dozens of functions. etcd does 13% more in all, with the totals' floor and the check of its space, and more
of that falls within the burst; we did not find why. On twelve cores it counts a quarter as much. Page faults while the cache fills, in a match's first 14 s, were 4 ms in one profile.
We left them, since touching that memory beforehand would help little but a short benchmark.

### Memory

An edge's heap grew by 2.4 KiB a viewer, against 1.2 in a79dc75. By heaptrack, the largest parts were the connection (430 bytes), the three replicas' records of the session (405) and of the
member (334), the slot (217) and the lease (141). Flat hash tables of 80-byte records were a third empty, and left holes as they grew. With records held by node, and queued
acknowledgements in a list, it is 2.0 KiB. All server processes together grew by 2,144, 1,973 and 2,083 bytes a viewer, so the goal of 2 KiB is touched and not met.

### On Zen 5

Four pairs in turn on one quiet host of 32 vCPUs, seeds 9921 to 9924, with no violation, plain segment or refused join.

| Headline, ms | a79dc75 | 8edc739 |
|---|---|---|
| Site of 25 | 90, 89, 92, 88 | 86, 86, 91, 90 |
| 96,000 viewers on 12 cores | 238, 240, 247, 255 | 250, 255, 250, 257 |

The full site is level. Viewers a core is not: the new code lost every pair here, as it did on the small VMs, and won three of five only on Zen 3.
The microsecond a viewer that the profile shows would be 8 ms of this burst, which is about the gap.
