# The first slow burst, and admitting by arrivals

This follows [starved-edges.md](starved-edges.md). VMs are Zen 5, and their speed moved by a factor of two during these runs, most while
a thousand other vCPUs were busy beside them. "Pinned" is 7 cores of a shared host. Each figure is one run.

## Where a starved edge's time goes

We expected to find a few things to cut. `perf`, on one edge of five at a tenth of a core, found none:

| Work | Share of the loop |
|---|---|
| Writing: the kernel | 26 to 29% |
| Writing: ours | 6% |
| Reading, the kernel's part and `epoll` included | 28% |
| Other nodes' messages and timers | 19% |
| Of that, looking up leases | 3% |
| `malloc` and `free` | 7% |

The process wakes for 2 ms with cold caches, so everything costs several times what it does warm. We removed a `getsockopt` for most requests, a
timer and an allocation for each plain segment, and a search of every slot for each wave of displaced viewers. Each was 2 to 4% of the profile.
Not tried: renewing leases at three replicas of five, dropping those of viewers who are far behind, and slower repair. Each looked worth 3 to 5%.

The same samples, laid out by time, showed more. Once it has settled, an edge at this size is 50 to 80% busy. Nearly all late video came from the
first bursts, in which every player hedges once or twice and the last receipts are still being merged.

| Cause | Mend |
|---|---|
| The cost of a write was averaged over half a burst, so overlays and a long accept queue lasted well into the first one | A threefold rise is believed after 100 ms and 250 responses |
| Overlays that were already made went out, and their receipts took a quarter of the next period | They are sent plain too |
| Stock players had a tenth of the loop after 200 ms, timed out, and then queued behind the hedges | They are read ahead of the writes |
| Reading resumed after 700 ms, and stretched the burst | It waits for up to 1 s |

Reading ahead of the writes has a price. Outside the pause of a normal burst, a flood of such requests can leave the writes only their minimum share.

With an accept queue of 15 ms of writes in place of 100, at 1.3 times the density, 22,167 segments were late against 27,683. That is within the noise, so it stays.

## Beyond what fits

At 12,000 viewers on a twentieth of a core, pinned, the edge kept 834 on time. Requests that had come before their segment never counted as late, so one burst ran
for three periods ahead of everyone's next request. And viewers who were catching up had their hang-ups handled first. With both mended it kept 2,321.

`experiments/offered_load/starve.py` on 9d8a8ad, on VMs of 8 vCPUs:

| Viewers | 2,000 | 3,000 | 4,000 | 6,000 | 8,000 | 12,000 | 4,000 simplest | 8,000 simplest |
|---|---|---|---|---|---|---|---|---|
| Edge, on time a period | 2,000 | 3,000 | 2,835 | 2,716 | 2,645 | 1,897 | 2,175 | 1,766 |
| Bare server | 2,000 | 3,000 | 4,000 | 6,000 | 7,972 | 2,293 | 4,000 | 4,814 |
| The edge's last plain, s after relief | 1 | 1 | 3 | 3 | 5 | 7 | 4 | 5 |

It now levels off, but **the goal of 90% is missed** from 4,000 up, with 33 to 83%. The bare server makes two system calls and parses nothing. Those calls are about
two fifths of the edge's time, so no order of work can close that gap.

## Admitting by arrivals

Joins stopped when the loop had been 90% busy for 700 ms. That refused healthy surges, and let a crowd's refusals shut out everyone. These are runs of 40 seeds
with late video in the simulator, for a surge at five times too slow and for a crowd ten times too large:

| Joins stop or wait when | Surge | Crowd | Refuses a healthy surge |
|---|---|---|---|
| 90% busy for 700 ms | 0 | 3 | Yes |
| 90% busy for 2 s | 7 | 16 | No |
| As the first, but a machine keeps the joins that it received | 18 | 16 | No |
| Writing to those who have joined, and not yet asked, would take 25 ms | 6 | 0 | No |
| **The same at 12 ms** | 0 | 0 | No |

A busy loop was the wrong sign. A join is cheap when it is admitted and costly a moment later, so a queue of them went in at once, most from other machines. Counting
those who are on their way closes that loop. Three things had to be added:

- Over HTTPS, on real hosts, 9 segments were late during the surge, since the count knows nothing of handshakes. Joins now also wait when a first request lay unread for 500 ms.
  We did not run that surge again.
- That first measured from the request's first byte, and the independent check closed an idle machine with a few slow clients: 63 of 200 joins were refused. Only this machine's own delay counts now.
- People who join and do not watch were counted too. Both rules now apply only while the loop is over 75% busy.

Joins that have waited too long are now refused as others come. Before, a crowd left them no turn, so they never heard `Retry-After`.

`experiments/offered_load/offer` on 9d8a8ad, on one VM of 8 vCPUs, up to three points at a time. No segment was late. [The plot](overload-without-collapse.svg) has the earlier curve too.

| Offered | 1,000 | 2,000 | 3,000 | 5,000 | 7,500 | 10,000 | 15,000 | 20,000 | 25,000 |
|---|---|---|---|---|---|---|---|---|---|
| On time, a period | 1,000 | 1,216 | 1,120 | 1,129 | 1,227 | 971 | 1,001 | 900 | 843 |

Slow writes alone used to stop joins, and brought plain once the loop was 60% busy. They now do neither until some viewer has had plain, the loop is 90% busy, or they pass 550 ms.
The simulator shows that. On three pinned cores, on 895a5ef, surges of 16,500, 28,750 and 45,000 viewers in 4 s (at costs of 500, 300 and 50) had no refusal and no plain.
At the full cost on a slow VM, on 230a29c, 16,500 had none, 30,000 had 371 plain, and 45,000 had 13,493 refused. No segment was late in any.

## Runs

Totals were exact in all, and no answer was wrong. "Real hosts" is 6 × 3 VMs of 2 vCPUs, with the viewers on three VMs of 8 and fixed sites in place of the busiest.

| Scenario | Where | Commit | Late segments | Notes |
|---|---|---|---|---|
| `starved`, own size | Real hosts | 895a5ef | **4,220** of 6.8 million | 106 of them with no fault |
| The same, seeds 9111 to 9113 | Real hosts | 7506c20; the first perhaps 1a87cb0 | **5,981, 4,114, 3,287** | All in the first 18 s at a tenth, but for about 1,600 and 1,800 around the one slow site. Changes took up to 7.5 s to confirm. Nearly all overlays were back in 6 s. |
| 16 s at a tenth, own size, with the other vCPUs busy | Real hosts | 895a5ef to a7e0293 | **295,167**; **224,664** over HTTPS; **546,587** with the simplest player | Writing alone took 1.3 to 4 s where we looked, so plain did not fit |
| `starved`, 5 × 1, seeds 9501 to 9503 | Pinned | 1a87cb0 | 0, 0, 0 | Longest wait 1,871 ms |
| The same over HTTPS; with the simplest player | Pinned | 7506c20 | **6,486**; **85,359** | |
| 16 s at a tenth, 5 × 1, simplest player | VM | Before 895a5ef | **61** | 230a29c had 3,175, in the first 14 s of 30 |
| The same with the project's player, at 1.2 times the density | Two VMs | Before 895a5ef | **10,909**, 0, 0 | The first two on one VM, which was 1.5 times slower |
| `silent`, own size, seeds 9311 and 9312 | Real hosts | 7506c20 | 0, 0 | Displaced viewers waited up to 500 ms with one site silent. With two: 925, **1,093**, 916 and 837 ms. |
| `silent`, own size, cost 100, seeds 9301 to 9303 | One VM of 8 vCPUs | cfc613f | **3,393, 24,237**, 0 | The host was full. The viewers' own loops were 2 to 3 s behind, and the first late segments came before any fault. |
| `thin-links`, own size, seeds 9201 to 9203 | One VM | 9d8a8ad | 0, 0, 0 | Longest wait 1,890 ms |
| `cascade` and `overload`, at the manual's sizes | One VM | cfc613f | 0, 0 | |

## Left open

- **`starved.toml` still fails at its own size on these VMs.** Where we looked, the late viewers were on the machines with the slowest writes, or were stock players whose new connections met queues full of hedges.
- A player could hold its early hedges after a plain segment or a "stay". That would spare only the second burst's.
- A machine takes about 2% more of a late site's viewers than its aim of 270 ms allows. The placement test's bound of 700 fails on 6 seeds of 300, by up to 8 viewers.

## Simulations that replay

The edge's simulator differed between processes, because composites were rendered and delivered in the order of an Abseil table, which is salted with addresses. That table and three
small ones now have a fixed order. Two runs of every test, in separate processes, then ended with the same counts, busy times and random state.

## What a starved edge carries

These figures were taken before [admission by arithmetic](known-capacity.md). With a tenth of a Zen 5 core, about 4,000 viewers fit over HTTP, 3,000 with the
simplest player, and 2,000 over HTTPS. At that limit, `starved.toml` on 18 small VMs had [up to one late segment in a thousand](#runs), in the first 20 s. Beyond it, a
server of ready files alone [keeps up to three times as many on time](#beyond-what-fits). The independent check fails on a VM whose one core, which also carries
its network, is 90% taken.
