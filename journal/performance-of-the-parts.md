# Performance of the parts

[performance.md](../docs/performance.md) has the main job. This page has what compositing costs, what trouble does to the
slowest viewers, and the time of every other call.

**These figures are of release 0.2.0 or earlier** (commit 4e4d2ac, unless stated), before joins and acknowledgements took their present round trips.
Each table is from one virtual machine with 8 AMD EPYC cores, 4 KB stand-in segments, loopback and plain HTTP, and ranges are over three runs.
Such machines differ in speed, so compare only within a table. The commands need 8 cores, Python 3 and `wrk`.

## Compositing follows combinations

    bench/parts/run combinations build/release/touchline

One site of four edges on four cores, with flat choices. The work is that of the whole site for one segment.

| Viewers | Combinations | Composites | Edges' CPU, ms | Usual p99 wait, ms |
|---|---|---|---|---|
| 2,400 | 60 | 60 | 195 to 210 | 20 to 22 |
| 24,000 | 60 | 60 | 851 to 889 | 105 to 116 |
| 2,400 | 600 | 582 to 594 | 418 to 440 | 83 to 86 |
| 24,000 | 600 | 600 | 1,005 to 1,043 | 157 to 167 |

Ten times the viewers add no composite. Each viewer adds about 30 µs, acknowledgement and replication included, and
each combination 0.3 to 0.4 ms.

## The slowest requests

    ninja -C build/release touchline slow_flush
    bench/parts/run slowest build/release/touchline build/release/experiments/slow_flush/libslow_flush.so

One site of six edges on six cores, with 6,000 viewers. Faults and loops last 10 s, and slow flushes the whole run.
Probes are viewers with rare choices at machines that were not stopped or slowed. No run had a violation or a plain
segment. The two tables come from different machines.

| One edge in trouble, measured on c132f15 | Headline, ms | Longest probe, ms | Bystanders hurt |
|---|---|---|---|
| None | 166 to 196 | 206 to 243 | 0 |
| It freezes | 195 to 200 | 228 to 295 | 0 |
| It is killed | 193 to 202 | 210 to 229 | 0 |
| It runs at half speed | 232 to 244 | 238 to 256 | 0 |
| At a quarter | 397 to 473 | 238 to 259 | 0 |
| At a tenth | 258 to 374 | 183 to 232 | 0 to 1 |

| Slow disks and demanding clients | Headline, ms | Longest probe, ms | Bystanders hurt |
|---|---|---|---|
| Every flush takes 400 ms, at one edge | 141 to 168 | 169 to 199 | 0 |
| At every edge (two runs) | 159 to 164 | 199 to 200 | 0 |
| Half the viewers reconnect between bursts | 152 to 199 | 187 to 257 | |
| During a burst | 158 to 236 | 169 to 269 | |
| One session changes preferences 1,600 times a second | 154 to 227 | | |
| It asks for old segments 78,000 to 97,000 times a second | 144 to 176 | | |
| It does both in turn, 3,000 times a second | 142 to 196 | | |

The slow machine's own viewers count in the headline. Those of the frozen machine waited at most 923 ms,
and those of the killed one 355 ms. The store compacts its log on the thread that flushes, so a slow compaction acts as a
slow flush does.

## Other calls

    bench/parts/run calls build/release/touchline

One edge of five sites of two, on six cores, with no audience and no distance between sites, measured on f72b16d. On a real network, add
the round trip to a majority of replicas to each call marked *, and two to a change. No call failed.

| Call | One client: median, ms | 64 clients: calls a second | Their p99, ms |
|---|---|---|---|
| Join * | 0.4 to 0.7 | 11,000 to 18,000 | 6 to 10 |
| Change preferences * | 6, or 40 straight after another | 1,500 to 1,700 | 44 to 79 |
| The same, from 1,000 clients | | 11,000 to 12,000 | 104 to 121 |
| Read preferences * | 0.3 | 33,000 to 36,000 | 3 |
| Acknowledge 1 receipt * | 4 | 20,000 to 25,000, repeats | 23 to 33 |
| Acknowledge 1,000 * | 6 to 7 | 840 to 1,090, repeats | 80 to 102 |
| `master.m3u8` | 0.1 | 53,000 to 83,000 | 1 to 2 |
| `live.m3u8` | 0.1 | 79,000 to 87,000 | 1 |
| Totals | 0.1 | 43,000 to 52,000 | 2 |
| Totals by stretch, at an origin * | 1.0 | 880 to 1,040 | 81 to 115 |
| `/metrics` | 0.3 to 0.4 | 3,700 to 5,600 | 18 to 20 |
| `/v1/status`, at an origin | 0.2 | 8,200 to 8,700 | 9 |

| Until healthy | Seconds |
|---|---|
| `touchline up`, 1 edge | 2.3 to 3.5 |
| 12 edges | 2.4 to 3.3 |
| 100 edges | 2.5 to 4.2 |
| A killed edge, on its own disk | 1.2 |

6,000 stock players on three sites of two take 2.5 to 2.6 s of the edges' CPU a segment, and get a segment in 5 to
6 ms at p99. As many live viewers take 1.7 s.

## Publishing

    experiments/publishing/measure.py build/release/touchline 8100 single_requests whole_match backlog restarts

Three origins with their etcd members. One run.

| Request | Median, ms | p99, ms |
|---|---|---|
| 1 tracking frame | 3.2 | 5.6 |
| 20 frames | 7.4 | 11.3 |
| 4,000 frames | 336 | 390 |
| A segment of 4 KB | 6.4 | 11.1 |
| 500 KB | 10.3 | 13.6 |
| 8 MiB | 137 | 188 |

With a three-hour match stored, and as many events again, an origin is healthy 0.6 s after a restart and 2.0 s after
a wipe. A wiped etcd member is back in 5.7 s.
