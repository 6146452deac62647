# Where the time goes

**This is not the full size.** The target is 1.2 million viewers on 40 sites of 25 machines. No cluster was to be had, so these runs used one VM with 32 Zen 3 vCPUs and 128 GiB, over loopback.
It carried **82,500 viewers of stand-ins on 15 edges** with none late or plain, and 60,000 with a headline under 300 ms. In HD it carried 4,950. At 105,000, the loss of a site broke promise 4.
No run here had a wrong answer, and in each the impressions acknowledged, confirmed and counted were equal. A burst takes about four times the limit, and the edges are busy for most of it.

## Method

    bench/time_table/table.py build/release --viewers 4000 --seed 6200
    bench/time_table/table.py build/release --viewers 330 --hd --parts 5 --stock-share 0.3 --seed 6201

The script plays a final of 66 s over HTTPS, with an MTU of 1,500. Five sites have three edges each, and each edge has one core. The origins and etcd share two cores, the script has one, and the viewers have 14.
A quarter of the audience joins in 6 s, and the rest from second 8 to 28. Seconds 38 to 48 are *steady*. A goal follows, and at second 52 the busiest site is killed for good. That is over a fifth of the audience, where the final loses about 3%.
Sites are 10 to 80 ms apart. Stand-ins have 4 KB, cost 120 to composite (the final's 1,000, for 3 edges in place of 25), and 5% stock players. HD is 1080p at 6 Mbit/s with overlays in the picture, and 30% stock players.

## The table

The code is e157d46f. Each column is one run, and [all runs](#every-run) are below. Three figures with slashes are when **half, 90% and the last** of the edges had finished. Rows marked † are computed, and the others are measured.

| Not full size: 15 edges of one core | Stand-ins, 60,000 | Stand-ins, 82,500 | HD in 5 parts, 4,950 | HD whole, 4,950 |
|---|---|---|---|---|
| Seed | 6200 | 6204 | 6201 | 6203 |
| **A steady burst, from the site to the last byte, ms** | **230** | **284** | **295** | **665** |
| **The limit, ms** † | **59** | **75** | **36** | **178** |
| Times the limit † | 3.9 | 3.8 | 8.2 | 3.7 |
| The limit's sends: count × µs | 3,778 × 6.9 | 5,209 × 7.0 | 229 × 79 | 230 × 384 |
| Its composites: count × µs | 711 × 40 | 813 × 40 | Left out | Left out |
| Its cipher, ms † | 4 | 6 | 18 | 90 |
| **Phases** | | | | |
| The surge's joins, offered over 20 s, s | 20.0 / 20.0 / 20.0 | 20.0 / 20.0 / 20.0 | 20.0 / 20.3 / 26.0 | 20.0 / 20.3 / 20.3 |
| Upload to confirmed seal, median, ms | 6 | 5 | 81 | 402 |
| Seal to site, ms | 12 / 24 / 24 | 21 / 24 / 24 | 20 / 30 / 30 | 24 / 30 / 30 |
| Site to 99% of an edge's viewers, ms | 170 / 200 / 220 | 240 / 250 / 250 | 109 / 124 / 174 | 509 / 551 / 650 |
| The same, in the worst burst after the loss | 232 / 340 / 353 | 350 / 395 / 420 | 237 / 269 / 274 | 569 / 770 / 780 |
| The kill to 99% of an edge's displaced viewers, s | 2.0 / 2.3 / 2.3 | 2.0 / 2.0 / 2.0 | 2.3 / 3.5 / 3.5 | 2.3 / 6.0 / 6.0 |
| Age of the totals: median second, 90% and worst, s | 1.8, 2.0, 3.3 | 1.8, 2.0, 3.3 | 1.8, 1.9, 3.3 | 1.7, 1.9, 2.2 |
| **Single requests: typical and slowest 1%, ms** | | | | |
| A segment, over the run | 74, 237 | 97, 343 | 142, 349 | 276, 667 |
| A stock player's segment | 1, 87 | 1, 105 | 5, 193 | 3, 112 |
| A join | 116, 289 | 137, 403 | 104, 288 | 103, 505 |
| A displaced viewer's segment: typical and longest | 190, 423 | 310, 493 | 410, 475 | 798, 1,232 |
| **Edges' time from the seal until 90% had finished, %** | | | | |
| Computing (user) | 49 | 53 | 24 | 41 |
| Sending and other kernel work: system + softirq | 20 + 14 | 22 + 16 | 18 + 8 | 27 + 13 |
| Idle, waiting for the disk | 0 | 0 | 0 | 0 |
| Idle, waiting for the feed | 6 | 6 | 9 | 2 |
| Idle within its burst: peers, pacing or readers | 1 | 1 | 27 | 8 |
| Idle, having finished | 9 | 2 | 14 | 8 |
| Within the above: the compositing thread ran | 24 | 22 | 0 | 7 |
| Within the above: the loop was on the run queue | 18 | 17 | 1 | 8 |
| Viewers' cores busy meanwhile | 48 | 68 | 65 | 75 |
| **Whole phases: user, kernel and idle, %** | | | | |
| The surge | 40, 13, 48 | 51, 16, 33 | 19, 16, 65 | 16, 14, 70 |
| Steady | 14, 9, 78 | 19, 11, 70 | 18, 19, 63 | 18, 18, 64 |
| The 4 s after the kill | 23, 11, 66 | 29, 15, 57 | 25, 23, 52 | 23, 21, 56 |
| Steady, in the ledger's flushes: % of the time, and MB/s written | 2.1, 2.2 | 2.4, 2.3 | 1.7, 0.7 | 1.9, 0.7 |
| **Why the last were last** | More work | More work | Not found | More work, in part |
| Steady: viewers at the last edge, and the middle one | 4,548, 3,914 | 6,176, 5,431 | 335, 328 | 346, 290 |
| Steady: the last edge ran for, of its burst, ms | 216 of 220 | 253 of 250 | 88 of 174 | 547 of 650 |
| After the loss: viewers at the last edge, and the first | 5,401, 4,220 | 7,323, 6,061 | 395, 394 | 410, 385 |
| After the loss: the last edge ran for, ms | 359 of 353 | 426 of 420 | 108 of 263 | 769 of 780 |

With stand-ins, the last edges were those of the busiest site, which in these two runs was also the farthest from the feed. After the loss they were those that took its viewers. The host took at most 1% of the edges' time.
The long tail is short: at most 25 ms in a burst of stand-ins, and 100 ms in HD. Stock players find a loss only when they next ask, which probably sets the failover's seconds.

### How it was counted

- **The limit** is the sends, composites and encryption that one burst needs, spread evenly over the 15 cores. The counts are the run's own, for each edge, and leave out stock players. In parts, a burst is the last part.
  A send (of 4,096 bytes, or 1.5 MB a segment) and a composite were timed alone on an edge's core after the run, with warm caches, and the best try counts. The cipher is `openssl speed -bytes 16384 -evp aes-128-gcm`, which gave 3.8 GB/s.
  Headers, overlays' bytes, receipts and drawing count as free. So the limit is low, though another cipher library might beat OpenSSL's.
- **An edge's finish** is its own `touchline_delay_seconds`, which is never less than its estimate of the burst. With stand-ins it agrees with the time that the edge ran, and with the viewers' waits. Seal to site is `feed_lag_ms`, by site.
  Joins and displaced viewers are counters, read every 0.25 s near their phase's end or start, and otherwise every 2 s. Requests' times are the rehearsal's.
- **Running and queued time** are each thread's `schedstat`, read every 5 ms. The division between user and kernel, and the disk's share, are the core's ticks in `/proc/stat`. On loopback, softirq includes the receiver's TCP.

**Not measured:** a network card, loss, viewers' lines, sites of 25, a silent site, two sites at once, two thirds stock players, or more than 66 s. Totals are timed at the origins, and not for each edge.
Idle time within a burst is not divided between peers, pacing and readers. The HD upload's 400 ms was not traced, and its three origins shared two cores and a disk.

## Pushing it

| Load | What happened | What gave way first |
|---|---|---|
| 60,000 stand-ins | Headlines of 254 to 298 ms | Nothing |
| 82,500 | A headline of 372 ms | The 300 ms, in the bursts after the loss. The edges' cores were full throughout them. |
| **105,000** | **28 and 2,782 late, and about 40,000 plain,** all after the kill | The processors of a few fallbacks |
| 180,000 | 1,150,607 late, from second 3 | The test. The host took 41 to 43% of the edges' time, and the viewers' loops were 3.6 s behind. It shows only that totals stayed exact. |
| 6,000 offered HD in parts | 5,520 admitted, and none late | Admission, at 364 an edge, with cores 44% busy. It keeps room for two lost sites of five. |
| 13,500 offered HD in parts | 5,495 admitted, and **1 late** | A displaced stock player took 2,410 ms, while joins were being refused. It was not traced. |

**The hard case is a loss soon after a surge.** In the worse run at 105,000, the edges put their limit at 12,400 viewers and held 7,000. Eight seconds after the kill, the last three had 10,691 to 12,864, while the first and the middle one had 7,261 and 7,707.
Those three ran for 2,050 to 2,303 ms of 2,300. Viewers opened 43,650 connections in 4 s, for 22,814 displaced, and sent 34,609 hedges in the run. At 82,500 those figures were 8,400, 18,216 and 7,575.
Viewers were still opening 2,900 connections a second in the steady phase, against 42 at 60,000. Our reading is that standbys, which a surge puts off, were not yet open, so the loss cost handshakes, and the hedges cost more.
Two things were also near their ends, and were not ruled out: one edge had 18,869 connections of 20,000 files, and the viewers' cores were 93% busy. Release 0.6.0 broke in the same way.

## What stands in the way of twice the limit

The edges are busy, so each needs less to do. At 60,000, twice the limit is 118 ms. This is the mean edge's 224 ms until 90% had finished, computed from the shares above:

| ms | Spent | The limit | Note |
|---|---|---|---|
| The kernel | 76 | 26 | 20 µs a viewer, where a lone warm send takes 7. It includes reads and the mesh. |
| The compositing thread | 54 | 28 | It shares the core, which is probably why the loop is queued for 40 ms. |
| Other user time | 56 | 4 | 15 µs a viewer |
| Idle | 38 | 0 | 13 for the feed, and 20 for other edges |

The kernel and compositing alone take 130 ms, so no saving in the loop's own code would be enough. An edge is idle for 78% of the period, so the cost is that everything falls in one burst.

In whole HD segments, the kernel takes 232 ms against 88, and user time 237 against the cipher's 90. In parts, the edges are idle for half of the burst, and the viewers' own loops were 69 ms behind at their slowest 1%.
So that column may measure the load generator as much as the product, and needs viewers on other hosts.

## Every run

The two builds ran in turn, with 0.6.0 (7e6ba0cf) always first. **With stand-ins, e157d46f's steady burst was 12 to 21% longer than 0.6.0's in all four pairs.** The cause was not looked for. HD shows no such gap, in one pair of each kind.
*Later* is e157d46f with the fixes to replacing sessions, redirects, totals and deliveries. Its headline was 6 to 7% longer than 0.6.0's in three pairs, on another VM of that size. These runs have no ads.

| Offered | Seed | Build | Steady burst, ms | Headline, ms | Late | Plain | Refused | Impressions |
|---|---|---|---|---|---|---|---|---|
| 18,000 | 6100 | e157d46f | 60 / 70 / 70 | 127 | 0 | 0 | 0 | 482,538 |
| 60,000 | 6101 | e157d46f | 170 / 180 / 200 | 298 | 0 | 0 | 0 | 1,608,530 |
| 60,000 | 6200 | 0.6.0 | 140 / 170 / 170 | 227 | 0 | 0 | 0 | 1,609,006 |
| 60,000 | 6200 | e157d46f | 170 / 200 / 220 | 294 | 0 | 0 | 0 | 1,608,630 |
| 60,000 | 6205 | 0.6.0 | 150 / 160 / 165 | 233 | 0 | 0 | 0 | 1,608,695 |
| 60,000 | 6205 | e157d46f | 170 / 180 / 180 | 254 | 0 | 0 | 0 | 1,608,633 |
| 60,000 | 6300 | 0.6.0 | 160 / 190 / 190 | 246 | 0 | 0 | 0 | 1,608,574 |
| 60,000 | 6300 | Later | 180 / 190 / 200 | 261 | 0 | 0 | 0 | 1,608,659 |
| 60,000 | 6301 | 0.6.0 | 150 / 161 / 170 | 246 | 0 | 0 | 0 | 1,608,799 |
| 60,000 | 6301 | Later | 170 / 180 / 180 | 263 | 0 | 0 | 0 | 1,608,875 |
| 60,000 | 6302 | 0.6.0 | 160 / 178 / 180 | 241 | 0 | 0 | 0 | 1,608,847 |
| 60,000 | 6302 | Later | 160 / 180 / 200 | 255 | 0 | 0 | 0 | 1,608,819 |
| 82,500 | 6204 | 0.6.0 | 200 / 220 / 220 | 316 | 0 | 0 | 0 | 2,211,860 |
| 82,500 | 6204 | e157d46f | 240 / 250 / 250 | 372 | 0 | 0 | 0 | 2,211,235 |
| 105,000 | 6102 | e157d46f | 290 / 330 / 334 | None | 28 | 37,096 | 11,149 | 2,673,932 |
| 105,000 | 6202 | 0.6.0 | 250 / 270 / 289 | None | 136 | 37,838 | 23 | 2,777,155 |
| 105,000 | 6202 | e157d46f | 280 / 310 / 320 | None | 2,782 | 43,295 | 32 | 2,771,760 |
| 180,000 | 6106 | e157d46f | 2,240 / 2,300 / 2,300 | None | 1,150,607 | 422,066 | 233,248 | 906,968 |
| HD parts, 4,950 | 6201 | 0.6.0 | 127 / 145 / 147 | 453 | 0 | 0 | 0 | 137,612 |
| HD parts, 4,950 | 6201 | e157d46f | 109 / 124 / 174 | 362 | 0 | 0 | 1 | 137,637 |
| HD parts, 6,000 | 6103 | e157d46f | 138 / 148 / 154 | 405 | 0 | 0 | 4,714 | 153,917 |
| HD parts, 13,500 | 6104 | e157d46f | 141 / 148 / 152 | 424 | 1 | 0 | 61,940 | 170,667 |
| HD whole, 4,950 | 6203 | 0.6.0 | 470 / 592 / 640 | 752 | 0 | 0 | 0 | 133,612 |
| HD whole, 4,950 | 6203 | e157d46f | 509 / 551 / 650 | 660 | 0 | 0 | 0 | 133,529 |
| HD whole, 6,000 | 6105 | e157d46f | 630 / 749 / 773 | 1,093 | 0 | 0 | 2,779 | 154,373 |

Seeds 6100 to 6106 were also played on 0.6.0, but the script failed on that release's report, so those seven results are lost, with their checks.
That first script also timed a burst from the upload, which made HD edges look half idle. Its shares are not used for bursts here.

## Reading the script's output

| Line | Holds |
|---|---|
| `peak`, `imp`, `wait` | The rehearsal's outcome; impressions acknowledged, confirmed and counted, with the totals' age; and requests' median and slowest 1% |
| `LIMIT` | Sends and composites, without the cipher |
| `SURGE`, `STEADY`, `LOSS` | The phase's finishes in seconds, and its shares. `comp` is the compositing thread, and `runq` the loop's time on the run queue. |
| `edges` | A burst's finishes in ms: from the site, of the feed, and of both. Then viewers' median, slowest 1% and longest wait. |
| `to90`, `idle` | Shares until 90% had finished, and the idle share before, within and after an edge's burst |
| `upload` | The upload's ms, and how busy the edges were in each step from its start |
| An edge's name | The first, the middle and the last three: feed + delay, viewers, composites, and the ms that it ran |
