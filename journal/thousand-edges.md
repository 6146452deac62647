# A thousand edges on one host

**Problem.** A node's connections and traffic must not grow with the network, and 40 sites of 25 must start on
one host in a minute. `bench/scale/thousand_edges.py` measures this from outside the processes, while a rehearsal
of 10 viewers a machine at cost 10 judges every answer, and kills one site in the middle. The host had 32 cores,
but was not free of other work until run 4.

## Runs at 40 sites

| Run | Start | What happened |
|---|---|---|
| 1 | 152 s | Collapse: 225,044 handshakes came to nothing, 88,226 violations (delay, and stale totals). |
| 2 | 37 s | Compilers took over half the cores. 228,377 late segments; impressions exact. |
| 3 | 8.9 s | Other jobs held 12 cores. 109,008 late segments, 4,444 lapses of the feed; impressions exact (383,320). |
| 4 (7920f51) | 3.5 s | A quiet, faster host (Zen 5). No violation, a headline of 64 ms, and 390,174 impressions exact. |

None of the first three served its viewers on time. In run 3 the edges wanted more than the 14 cores that they got, all
in the same instant of each segment. No other promise was broken in runs 2 and 3. The killed site's shards were
repaired 24.6 s after the kill, and all 1,000 edges, killed together, were healthy 11 s after their restart.

## What they found

1. **Handshakes.** A profile of the start put three quarters of the edges' CPU in libcrypto, in generic big-number
   code. The host's OpenSSL settings chose a slow curve for the links (P-384 makes 1,128 exchanges a second there,
   X25519 32,844). Handshakes timed out in the queue and were dialled again. The links now choose their own curve,
   and wait for a busy peer. My first guess, the kernel's search for free ports, was wrong.
2. **Relay duty spread** under starvation: see [feed-heartbeats.md](feed-heartbeats.md).
3. **Bulletins.** Each origin's table of site loads reached each machine by both relays: six copies of something
   that grows with the sites. An idle edge's feed traffic was 4.8 kB/s at 4 sites and 16.4 at 40. With one origin
   and one relay it is 3.5 and 5.7. It still grows, by about 60 bytes a second for each site.
4. **The ledger** sent most of the messages: 177 of 219 a second at 20 sites, because a machine's four shards each
   had replicas of their own. They have shared them since. The table below is from before that change.

## By size

The median edge, with the highest in brackets; the highest is a relay. Traffic counts both directions.

| Sites | 4 | 10 | 20 | 40 (run 3) |
|---|---|---|---|---|
| Start, s | 2.8 | 2.1 | 3.2 | 8.9 |
| Idle: connections | 23 (55) | 69 (110) | 73 (156) | 84 (194) |
| Idle: messages a second | 55 (350) | 87 (405) | 86 (397) | 87 (411) |
| Idle: kB a second | 4.8 (66) | 6.2 (82) | 6.9 (96) | 8.0 (126) |
| Idle: % of a core | 0.49 (2.4) | 0.62 (2.5) | 0.69 (2.8) | 0.64 (2.6) |
| Idle: MiB | 18 (19) | 21 (23) | 22 (25) | 23 (35) |
| Playing: connections | 54 (71) | 99 (126) | 85 (180) | 117 (194) |
| Playing: messages a second | 118 (415) | 201 (535) | 219 (570) | 378 (832), starved |
| Playing: kB a second | 69 (216) | 83 (269) | 84 (277) | 131 (514), starved |
| An origin, playing: connections | 11 | 24 | 43 | 92 |
| An origin, playing: kB a second | 52 | 115 | 250 | 882, starved |
| Bases into the worst site / segments | 19 / 19 | 20 / 19 | 21 / 21 | 65 / 44, starved |
| Worst 10 s, p99 in ms | 60 | 94 | 531 | over 1% never on time |
| Violations | 0 | 0 | 0 | 109,008 |

The step from 4 sites to 10 is five replicas a shard taking the place of three. An ordinary idle edge meets the goal
of 1% of a core. The two relays of a site do not: each handles over 300 messages a second.

## On a quiet host

Run 4, with shared replicas. It agrees with the smaller networks above, so run 3's growth was starvation.

| 40 sites: the median edge (the highest) | Idle | Playing |
|---|---|---|
| Connections | 23 (82) | 44 (82) |
| Messages a second | 40 (372) | 83 (429) |
| kB a second | 8.1 (129) | 56 (282) |
| % of a core | 0.26 (1.25) | 0.68 (1.81) |
| MiB | 20 (27) | 21 (28) |
| An origin: connections, and kB a second | 97, 376 | 83, 574 |

No site took more bases than there were segments, and the feed never lapsed. The killed site's shards were repaired 24.4 s after the
kill. All 1,000 edges, killed together, were healthy 2.0 s after their restart. The relays still miss both idle goals, narrowly.

## With 0.6.0's features

On twelve vCPUs, with compilers on the others and on the same disk, 40 sites starved as in run 3. Flushes took seconds, and 265 of 10,000 viewers got in.
So 40 sites ran on an idle Zen 3 VM of 32 vCPUs, just before 7ca61d52, and 10 sites on the twelve Zen 5 vCPUs at df6ae070. The hosts differ, so compare the counts and not the CPU.

| Playing: the median edge (the highest) | 10 sites | 40 sites | 40 sites in run 4 |
|---|---|---|---|
| Connections | 40 (55) | 53 (96) | 44 (82) |
| Messages a second | 149 (613) | 160 (618) | 83 (429) |
| kB a second | 56 (245) | 59 (309) | 56 (282) |
| % of a core | 1.1 (2.6) | 1.4 (3.2) | 0.68 (1.81) |
| MiB | 32 (33) | 30 (38) | 21 (28) |
| An origin: connections, and kB a second | 24, 149 | 84, 711 | 83, 574 |

An edge's traffic still hardly grows with the network, though it has twice run 4's messages. An origin's grows a little faster than the sites, since each site is sent a table of all of them.
The 40 sites started in 6.8 s, broke no promise, and counted 392,999 impressions exactly. Their headline was 1,232 ms, and the edges counted 2,000 lapses of the feed, where ten sites had 76 ms and none. We did not trace either.

A second run of 1,000 edges had 3,000 viewers of encrypted 180p with bands, packages and rewinding, and a site was killed. That wanted 26 of the 32 cores, and 5% of its video was late.
Its totals were exact. It found 342 overlays past a sponsor's cap, which five edges showed as well. Most were the judge's, which counted a segment again when it was watched again.

What does grow with the network showed only on many hosts: [the chance that one host stalls](bugs/one-stalled-host-stopped-every-join.md).

## Counting messages through a freeze

`bench/scale/mesh_traffic.py` plays two thirds stock players on 40 sites of 25, and stops 50 edges for 4 s so that others get foreign shards. Rates are of what the mean edge sent.

Release 0.7.0 had 30 viewers an edge, on 32 vCPUs that compilers were also using. **That was too many: it had collapsed before the freeze,** with the edges on 17 to 24 cores, and sent 0.6 to 5 of the 15 segments a second that were wanted.
So this run shows what 0.7.0 does when it is starved, and has no calm figure.

| 0.7.0, starved | Messages | Health | Ledger | Placement | Links: the median, and the most |
|---|---|---|---|---|---|
| Before the freeze | 257 | 169 | 62 | 1 | 86, 151 |
| The 37 s from the freeze | 250 | 129 | 90 | 10 | 221, 437 |
| The next 110 s | 448 | 252 | 137 | 28 | 219, 358 |

With fixed peers, gateways and bundles (7c22ebdd), it had 10 viewers an edge, which took 23 or 24 cores. **The audiences differ, so the two runs are not a like-for-like comparison.**
Every wanted segment was sent. One was late and 11 were plain, and viewers moved 681 times. The run was ended before the audit of its totals.

| 7c22ebdd | Messages | Health | Ledger | Composites | Feed | Links: the median, and the most |
|---|---|---|---|---|---|---|
| Before the freeze | 101 | 40 | 33 | 3.5 | 25 | 48, 77 |
| The 15 s from the freeze | 104 | 39 | 36 | 3.7 | 25 | 31, 65 |
| A minute later | 104 | 40 | 35 | 4.1 | 25 | 29, 63 |

So few viewers say little of a full edge. [In the simulation](simulating-many-edges.md#what-each-change-gained), 1,200 viewers an edge take the ledger to about 73 messages, which would make about 150 here.
