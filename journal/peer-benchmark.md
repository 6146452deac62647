# Measuring against nginx and Varnish

The claim to test is three times the viewers a core of what an engineer would build instead. It is easy to win that
against a badly set up cache, or to measure the load generator by mistake, so most of the work went into the peers.
`bench/` has the code, and [the manual](../docs/benchmark.md) the method.

Unless it says otherwise, a figure is from one VM with 32 vCPUs (AMD Zen 3, Linux 6.18) running nothing else: 12 serve and 20 watch. Each
is one run, of 10 to 12 s at the peak, unless several are listed.

## Giving the peers their best

The peers get every doubt. Their backend remembers each composite, so no cache pays for compositing twice. They check
no token, store no impression, and their overlays carry no events.

| nginx, 21,600 viewers | Slowest 1% | Median |
|---|---|---|
| The backend holds requests, lock on | 534 ms | 342 ms |
| The backend holds, lock off | 763 ms | 409 ms |
| nginx holds, lock on | 582 ms | 528 ms |
| nginx holds, lock off | 844 ms | 423 ms |
| nginx holds, lock times out in 20 ms | 344 ms | 201 ms |
| nginx holds, lock times out in 100 ms | 303 ms | 204 ms |

As it comes, nginx did not meet 300 ms in any run, because a request behind the cache lock looks again only every
500 ms. It also cannot hold a request by itself, so we wrote it 30 lines of Lua that do. With that and a short lock it
carried 20,744 viewers. A cache lock written in Lua, which wakes waiters at once, might do better still; we did not try.

Varnish's waiting list does the holding. With 10,800 viewers, `rush_exponent` 3 gave 313 ms and 100 gave 338 ms. It
carried 9,520. Pinning each backend to its own core helped neither peer (nginx 399 to 405 ms, Varnish 375 to 393 ms).

## The product, step by step

| Commit | What had changed | Viewers | Slowest 1% |
|---|---|---|---|
| `e9bb383` | First run; 1.23 composites a combination at 45,600 | 45,600 / 60,000 / 120,000 | 332 / 375 / 939 ms |
| `482dbb5` | Fewer makers covered in error: 1.01 | 60,000 | 333 ms |
| | The same, each edge and each generator pinned to one core | 60,000 / 100,000 | 321 / 484 ms |
| `ee5f7fb` | Viewers placed by combination; no reading, and no waking for it, during the burst; the generator gathers its input | 72,000 / 72,000 / 100,000 | 298 / 283 / 507 ms |
| `e3282a1` | A new seed | 72,000 / 76,320 | 272 / 375 ms |
| `01cc8ed` | Another seed, on a host where a composite took 564 µs, not 440 | 47,390 / 55,593 / 72,000 | 277 / 304 / 433 ms |

The three changes in `ee5f7fb` were measured together, so we cannot say what each gave. Pinning was a wrong guess: a
profile on a busy host showed our threads stacked on some cores while others idled, but on a quiet one it gained
4%, which is noise.

At `e3282a1` that is 3.5 times nginx, and 51% of the floor against a goal of 80%. On the slower host it was 52% of the
floor, and nginx failed with both 21,600 and 18,654 viewers, so that run shows only that the ratio is over 2.5.

## What stops it at half the floor

A profile of two bursts at 60,000 viewers, taken before `ee5f7fb` on a busy host, so only the shares mean much:

| Share of the edges' CPU during the burst | |
|---|---|
| Compositing | 38% |
| `sendmsg`, to viewers and to site-mates | 27% |
| `recv` and `epoll_wait` | 8% |
| TLS between machines | 3% |
| Everything else, with no function over 1.5% | 24% |

Two things stand between that and the floor. A third of the work is not in the floor's sum at all. And the floor
assumes that twelve cores finish together, which they do not: a server that only writes, with 200,000 viewers,
should take 194 ms by its own CPU time and took 272 ms. That alone is 71% of the floor, so we doubt that any design reaches 80% on this VM. The floor itself moved between 7,500 and 13,900 viewers a core from run to run, as a composite
took from 386 to 564 µs.

A later profile, of a quiet Zen 5 VM with 78,000 viewers, in 20 ms slices of the twelve serving cores:

| From the base's arrival | Compositing | `sendmsg` to viewers | Our code for each answer | Everything else | Idle |
|---|---|---|---|---|---|
| 20 to 100 ms | 48% | 37% | 6% | 9% | 0% |
| 100 to 200 ms | 45% | 36% | 7% | 11% | 1% |
| 200 to 300 ms | 49% | 31% | 6% | 12% | 2% |

The work outside the floor's sum had fallen from a third to a sixth. A send in that
burst took about 16 µs, under the profiler, against 11 to 12 in the bare server on other VMs. Its largest items are waking the reader (17%) and
first touches of the socket, which compositing has presumably pushed out of the cache. At 72,000 viewers that is a tenth of the
burst, and the floor turns each tenth of the burst into about a fifth of the audience, because compositing is a fixed cost. By that
arithmetic, 80% needs nearly everything but the two terms gone. Two more attempts, writes first and gathered composites, moved
nothing ([burst-order.md](burst-order.md)), and we stopped.

Between 4ab336e and a357127 nothing changed here: 5,427, 2,518 and 6,360 viewers a core against 6,000, 3,816 and 5,343, in
alternation on a host that was at times very busy.

## With writes first

We had stopped too soon: [burst-order.md](burst-order.md) has what a faster VM showed. On Zen 3, three alternating searches gave 5,661, 5,165 and 7,025 viewers
a core before (af1d6ec), and 6,741, 5,681 and 7,574 with writes first and pinning (0b98ae5). The median is 19% higher but inside the old range, so
that gain is not proven. The median wait did fall in every pair, by about a third. On Zen 5 we compared only single audiences: 278 against 238 ms with 200,000 viewers.

The peers had been short-changed too. Their tuning was chosen on a small audience, and on Zen 5 the runner-up carried 6 to 9% more. The
search now tries the others again where the first fails.

What still stands between the product and the floor, from a profile of 200,000 viewers on Zen 5 over the 230 ms in which 99% are served:

| Share of the twelve cores | |
|---|---|
| `sendmsg`: 7.5 µs a viewer, against 7.3 in the bare server | 55% |
| Compositing | 26% |
| Our code and libraries, with no function over 1% | 11% |
| Idle, the rest of the kernel, and etcd | 8% |

Past 205,000 viewers the file limit also doubles the edges, and our share rises to 14%. `sendfile` made a write dearer, io_uring saves 5% of one, and
prefetching gained nothing. The floor also assumes that cores finish together: the server that only writes needed 205 ms for a burst that its own
CPU time puts at 154.

## What stops a site of 25 at 123 ms

With 1,200 viewers a machine, the burst is 3,300 composites and 30,000 sends. On the VM where those cost 494 and 11.8 µs, that is
2.0 core-seconds, or 79 ms on 25 cores that finish together. The 25 edges, the origins and the viewers share 32 vCPUs, and the slowest
1% are the viewers of the slowest maker's rarest combinations. On a Zen 5 VM the same code gave 94 to 105 ms. Writes first and
gathered composites were both tried at this size too, and neither moved it.

## Is it the generator that is measured?

Each benchmark ends with the write-only server under the product's audience: 118 ms at 72,000 viewers, 145 ms at
100,000, and 272 ms at 200,000. The generator's own loop ran at most 5 ms late at the 99th percentile, even at 300,000.

On loopback the sender pays to wake the reader, so we made the generator nap for 0.5 ms after input, expecting writes
to get about 5 µs cheaper. A bare write cost 11.1 to 12.7 µs before and 11.2 to 13.7 µs after: no gain that we can show.

## What went wrong

The first run's peers had as little as a twelfth of their audience, because the generator scales viewers by the number of
addresses in the cluster. A trial now fails unless 99% of its viewers got in, and that check is what caught it.

## What each row runs

| Row | What runs on the serving cores |
|---|---|
| `touchline` | One site, with one edge a core, or two where the limit on open files needs it, and three origins with their etcd. Joins, acknowledgements and replication are on. |
| `nginx` | A cache keyed by segment and combination, in front of one compositing backend a core. A Lua module holds the requests. The cache lock is off, times out in 20 or 100 ms, or is one in Lua that wakes its waiters. |
| `varnish` | The same backends behind Varnish's waiting list, with `rush_exponent` 3 or 100. |
| `nginx_static` | nginx holds each request and then sends everyone the same file. |
| `floor` | [The lean server](../docs/benchmark.md#the-lean-server) |
| `touchline_https`, `floor_https`, `nginx_https` | The same over TLS 1.3. Viewers join at 150 a second for each core, not 2,000, so that the figure is for watching and not for handshakes. |

Edges, nginx's workers and the backends are each pinned to a core when there is exactly one for each. One nginx tuning is not pinned.
The backends make the product's own compositing call, once for each composite however often they are asked. The peers
check no token and store no impression.
