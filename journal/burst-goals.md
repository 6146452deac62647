# Seven goals for the burst

The figures are in [second-release-figures.md](second-release-figures.md#against-the-goals). This page has the profile behind each,
and what was tried. Three kinds of machine appear. *The large VM* has 32 vCPUs (Zen 3) and ran nothing else. *A small VM* has
8 vCPUs (Zen 5) on a busy host, where a composite took 450 µs and one run can differ from the next by a fifth. *Shared cores* are 8
pinned cores of a host that was doing other work. Every answer was checked. The patches in `experiments/burst` apply to 7114700, and
`slices.py` there makes the profiles' tables.

## Where a burst goes

The large VM, 12 edges on 12 cores, 66,000 viewers, with composites already gathered. The slowest 1% came at about 300 ms.

| From the base's arrival, ms | Compositing | Sends, in TCP | The rest of the kernel | Mesh TLS | Our code and libc | etcd and others | Idle |
|---|---|---|---|---|---|---|---|
| 28 to 56 | 5% | 65% | 8% | 2% | 19% | 1% | 0% |
| 84 to 112 | 45% | 31% | 9% | 1% | 11% | 2% | 0% |
| 168 to 196 | 58% | 21% | 4% | 1% | 9% | 6% | 0% |
| 252 to 280 | 73% | 11% | 5% | 1% | 6% | 0% | 2% |
| All of 0 to 280 | 48% | 29% | 7% | 1% | 11% | 3% | under 1% |

No core is idle, and none of our functions takes over 0.5%. The last row is scaled from a profile that had 28 ms before the burst in it. A send with its system call costs about 17 µs here and 12 in the bare
server. Its time is spread over the first touch of each of the kernel's structures: the file, the socket, the peer's socket and
the reader's epoll.

## Four times nginx, and 80% of the floor

Neither is met. The large VM, 04824da, one search each with trials of 12 s:

| Server | Viewers: headline in ms |
|---|---|
| Touchline Edge | **72,000: 298**; 76,320: 313, and only 75,521 got in |
| nginx, 100 ms lock | 19,674: 299; **20,854: 292**; 21,600: 330; 22,105: 320 |
| nginx, 20 ms lock | 18,711: 297; 19,674: 302; 21,600: 329 |
| nginx, waking lock | 19,674: 402; 21,600: 435; 22,105: 402. Not pinned: 390, 411 and 459. |
| nginx, no lock | 19,674: 717; 21,600: 780; 22,105: 778 |
| Varnish, `rush_exponent` 3 | **10,800: 280**; 11,448: 302. With 100: 323 and 314. |

That is 3.5 times nginx, from 3.3, and 47% of the floor. A gain of 6% from one search is inside the spread between hosts. Four times nginx is 54% of
the floor, so that goal is not ruled out: it needs 16% more viewers.

The whole benchmark, with its defaults, ran on a small VM on 7114700. It took 27 minutes, and no trial had a violation. Three cores served, so compositing
was most of every burst but the static file's. Viewers a core: 1,377 for the product, 895 for nginx, 434 for Varnish, 12,701 for nginx with one file,
and 2,308 for the floor. Over HTTPS they were 1,103 and 729.

Compositing is a fixed 1.7 core-seconds of the 3.6 that twelve cores have in 300 ms. By that arithmetic, 80% of the floor leaves about
17 µs for all that a viewer costs, and the send alone takes that. So that goal is out of reach while a burst has one system call a viewer.

| Tried | Result | Kept |
|---|---|---|
| Gathering small composites for each site peer for 25 ms, and no progress report at a burst's start | The large VM, 66,000 viewers: 325, 299 and 344 ms without, and 291, 307 and 279 with. A full site: 138, 147 and 140 without, and 127, 143 and 155 with, and its median wait rose from 38 to 48 ms. | Yes, for the runs near the limit |
| Work stealing | See [the long tail](#the-long-tail) | Yes |
| Each combination's JSON made once | It had been 1% of the loop's time. Not timed by itself. | Yes |
| Prefetching the whole of each request, viewer, connection and lease (`prefetch.patch`) | Our code took 0.35 of the sends' time against 0.38, and 0.41 in a second run. A small VM cannot show a gain that small, and it puts hooks in three libraries. | [Later, in part](speed-after-the-rewrite.md#comparing-within-one-run) |
| Huge pages for the heap, by `GLIBC_TUNABLES` | 0.35 against 0.41, in one pair, and 286 ms against 284 | No |
| Popular combinations leave their owner before rare ones do (`popular.patch`) | We expected most composites to stop travelling. 3,725 crossed a full site for each segment against 3,785, and 2,878 against 2,898 with 12 machines. A stricter form failed the test that joiners mostly reach their owner. | No |

Not built:

- **Heads, receipts and boxes made before the base arrives.** Building them is about 1% of a burst. A copy made earlier would cost a cache
  miss, and the lease must still be checked at the write.
- **Several combinations in one pass of SHA-256.** It might halve a burst. But the transform stands for an encoder that we do not control, and
  is defined as one OpenSSL call that is never made cheaper.
- **Batched sends.** io_uring saves 0.6 µs of a write ([viewer-loop.md](viewer-loop.md)), which is 1% of this burst.
- **Pooling among sites.** These goals are for one site. [sharing.md](sharing.md) has its 6 to 18%, and why it was left.

## Three times nginx over HTTPS

Not met: 2.7 times, now with the same ramp of joins for both. The large VM, 04824da, while its cores waited 135 s in all for their host. The product
took 296, 292 and 327 ms with 48,000, **50,880** and 53,932 viewers. nginx with the 100 ms lock took 280, 283 and 314 ms with 18,000, **19,080** and 20,224, and
with the waking lock 392 and 373 ms with 18,000 and 20,224.

On a small VM, with 4 edges and 14,000 viewers, TLS took 10% of the burst and the sends 14%, and our own share was 0.8 of the sends' against 0.4 in
plain HTTP. So HTTPS nearly doubles what a viewer costs. Half of the 10% is the cipher's library. Much of the rest is in one-line functions such as
`SSL_is_init_finished`, so we take it for first touches of OpenSSL's structures, which are opaque and cannot be fetched ahead. Kernel TLS could
not be tried: the kernel that we checked is built without it.

## Four parts in half the time

Not met, by a little. One full site on the large VM, 04824da: 73 against 136 ms, 75 against 129, and 72 against 127, which is 54 to 58%.

With parts, the first 50 ms of a full site's burst were 19% compositing, 27% the kernel, 11% our code and TLS, 26% the viewers' own processes
and 17% idle. Parts take away three quarters of the compositing and none of the rest, which on one host includes the viewers.

## One process on eight cores

Met for the main job, at the 18,000 viewers that one process has files for. On the large VM, 04824da, eight threads took 223, 197 and 233 ms, and eight
processes 217, 215 and 224: 96 to 109%. The threads used a third less CPU, and their median wait was twice as long. With next to no compositing it is not met:
103 ms against 65, or 63%, in one run. One loop still builds every response, and it is the limit. In a small VM's profile on c049b2e, with the viewers on the same cores, each burst took
61 to 69 ms. The loop was busy for 82 to 88% of that, which is about 3.2 µs an answer, and the eight writing threads kept under three cores busy. A quarter of the loop's time was in the kernel, and no function
had over 5%, so there is no one thing to move off it.

Eight threads made a composite in 504 µs of CPU, where one took 450. Each round of PBKDF2 takes and drops a reference to the digest, and all
threads shared that count. With an OpenSSL context for each thread it is 447 (a small VM, one run). One thread's cost is the same as
before, so the transform is no cheaper than in a process of its own. The floor's threads had shared it too, which made the floor too low; they no longer do.

In the profile of eight threads on the main job, compositing is 75% of the burst and under 3% is idle. A loop for each core was therefore not built.

## After half an hour of changes

A viewer joins on the owner of its combination, and stays there when it changes its mind. So more and more composites cross the site.
A change must also differ from the choice before it, which spreads the audience over more combinations; we did not separate the two.

The goal is not shown to be met. We had no machine that could carry a full site for half an hour, so there are three stand-ins. On the large VM,
80% of the viewers change at once, which is about what half an hour leaves. Each figure is the slowest 1% of the median segment.

| The large VM, before and after the changes, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Composites sent at once | 121, 136 | 125, 146 | 131, 138 |
| Gathered, in turn with those | 119, 124 | 134, 140 | 128, 155 |
| 04824da | 116, 131 | 129, 182 | 131, 129 |

The second is the whole half hour on a small VM, which 25 edges and their 30,000 viewers overload. On c6a7c8c the first minute's figure was 481 ms and the last's
539, and the minutes between ran from 367 to 617. On 7114700 they were 570 and 609, and 544 to 709. Both had no violation and exact totals of over 27 million.
The second was the slower throughout, with 0.08% plain against 0.01%, 12 joins refused against 1, and a window in which over 1% never arrived. They ran one after the other on a busy host,
so we cannot say whether the code or the host did that. In one short pair of runs on such a VM, gathering gave 620 ms and sending at once 811.

The third is a site that a small VM can carry: 6 edges pinned to 6 cores, with 1,200 viewers each, at cost 400. Neither run had a violation or a plain segment.

| The median segment of a minute: the first, the 30th and the 31st | 0cfe233 | 230a29c |
|---|---|---|
| Slowest 1%, ms | 100, 115, 111 | 112, 128, 111 |
| Its range over all minutes | 94 to 126 | 87 to 132 |
| Median wait, ms | 34, 50, 49 | 34, 55, 54 |
| Combinations watched | 1,902, 2,047, 2,056 | 1,884, 2,046, 2,040 |
| Server CPU, s | 51, 54, 50 | 58, 57, 51 |

So the slowest 1% rose by 0 to 14%, and moved more than that with the host's speed. The median rose by half, steadily. Profiles of the second run's second and 30th minutes suggest why. Compositing is
the same in all (7,991 and 7,939 samples), but sends peak 12 to 24 ms into the burst at first, and at 48 to 60 later, just after a rise in mesh TLS. Viewers who have changed wait for a peer's composite, and its
25 ms of gathering. The burst still ends when the compositing does, so the headline moves little, with the 8% more combinations.

`move.patch` moves a viewer who is alone with its combination to the owner. A small VM, 25 edges and 18,000 viewers at cost 500, 80% of whom change at 20 s, one run each:

| The slowest 1% of the median segment, ms | Before the changes | The last 14 segments | Server CPU, s | Moves |
|---|---|---|---|---|
| Viewers stay | 249 | 247 | 230 | 0 |
| Viewers move | 225 | 214 | 256 | 8,762 |

The difference is inside that machine's noise, and the CPU is 11% higher. We left it for two more reasons, neither measured. Over HTTPS each move is a
handshake, and a moved viewer keeps its shard, so every machine would come to renew leases at the replicas of all 25. And moves that never stop would
fall within seconds of every fault, where they count as bystanders hurt.

## The long tail

With 36,000 combinations and flat choices, compositing is 80% of the burst, and the cores did not finish together. On a small VM they were 23% idle from
240 ms and 34% from 270, while the slowest 1% came at 312. So a machine that finishes now offers to help the next three of its site, and each
hands over up to 8 ms from the end of its queue. The jobs also stay where they were, so nothing depends on the thief. A segment in parts is not shared so: the
thief would have to render every part again.

| 6 edges on 6 cores, 3,000 viewers, seeds 1 to 3 | Without, ms | With, ms | Composites a combination, with |
|---|---|---|---|
| Shared cores | 241, 240, 239 | 231, 228, 226 | 1.006 to 1.011 |
| A small VM | 270, 269, 280 | 269, 269, 264 | 1.009 to 1.015 |

On the large VM, 04824da, with 6,600 viewers on 12 cores, it was 334 ms without and 301 with, in one pair. It had been 361.

## Joins over HTTPS

[https-joins.md](https-joins.md) has that goal.

## Against earlier versions

A small VM, 5 edges pinned to 5 cores and 12,000 viewers, in turn, seeds 61 to 63. No run had a violation.

| | 71f4d75 | a79dc75 | f72b16d |
|---|---|---|---|
| Headline, ms | 327, 344, 350 | 275, 292, 294 | 282, 271, 294 |
| Median wait, ms | 58 to 59 | 43 to 44 | 41 to 42 |
| Server CPU, s | 39 to 40 | 35 to 36 | 36 to 38 |
| Composites a combination | 1.001 | 1.002 to 1.003 | 1.007 to 1.008 |

Two later sets of three, on another small VM. No run had a violation or a refused join. The last run of the first set was of 230a29c.

| Seeds 83 to 85 | 71f4d75 | a79dc75 | c049b2e |
|---|---|---|---|
| Headline, ms | 353, 390, 375 | 300, 296, 289 | 307, 314, 326 |
| Server CPU, s | 31, 45, 43 | 38, 36, 36 | 41, 40, 44 |

| Seeds 87 to 89 | 71f4d75 | a79dc75 | 2149470 |
|---|---|---|---|
| Headline, ms | 243, 364, 343 | 299, 270, 262 | 329, 308, 295 |
| Median wait, ms | 46, 65, 61 | 42, 42, 39 | 47, 39, 41 |
| Server CPU, s | 31, 43, 40 | 30, 34, 32 | 44, 39, 35 |

On five cores the newer code was slower than a79dc75 in all six pairs, by 2 to 14%, and quicker than the baseline in five. The host's speed moved by a third between runs.
