# Speed after the delivery core was rewritten

The rewrite had to be no slower than a79dc75. It was slower, and part of that is mended. Every timed run below is from a Zen 3 VM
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
