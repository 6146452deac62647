# The figures of the second release

[docs/performance.md](../docs/performance.md) has the current figures. These stood there at cd23e78, each with the commit that it
was measured on. The benchmark then ran at loopback's own MTU, and computed its floor.

## What was measured

Unless a section says otherwise:

| | |
|---|---|
| Segments | 4 KB stand-ins, not real video. A composite is 1,000 rounds of hashing, and there are 4,800 combinations to choose from. |
| Network | Loopback and plain HTTP |
| Machine | One VM with 32 vCPUs that ran nothing else: AMD EPYC Zen 3, or Zen 5, which is usually about twice as fast |
| Checks | Every answer was checked. Acknowledgements and replication were on. |
| *Headline* | The wait of the slowest 1% of segments in the worst 10 s |
| Commit | "Measured on" names the code that ran. "As of" names the commit that recorded a figure whose build was not noted. |

The machine moves these figures more than the code does, and two hosts of one kind can differ twofold. Measure on your own.

## Against the goals

| Measure | Goal | Met |
|---|---|---|
| [Headline at one full site](#one-full-site) | 100 ms | On Zen 5 |
| [Viewers a core](#viewers-a-core) | About 12,000 | Not on Zen 3 |
| The same, against the best peer | 4 times; 3 over HTTPS | No |
| The same, as a share of the floor | 80% | No |
| [4 parts against whole segments](#parts-and-preference-changes) | Half or less | No |
| [After half an hour of preference changes](#parts-and-preference-changes) | Within 10% | Not in every run |
| [One process on 8 cores against 8 processes](#one-process-on-many-cores) | 90% | Yes, but not for writes alone |
| [Joins over HTTPS at a full site](#joins-over-https) | 1,500 a second, with watchers under 300 ms | Yes |
| Composites for each combination in a site | 1.1 | Yes |
| [Memory for each further viewer](#memory) | 2 KiB | In one run of three |
| [An idle edge](#memory) | 25 MiB, 1% of a core | Yes, but for relays |
| [Headline at full size](#full-size) | 100 ms; 300 ms on 40 machines | No |
| [No violation at full size, over HTTPS and a network](#full-size) | 0 | No |

## Viewers a core

    make bench

Twelve cores serve and twenty watch; [benchmark.md](../docs/benchmark.md) has the method. Each figure is the largest audience that
stayed under 300 ms, divided by twelve. The *floor* is the audience whose composites and bare writes alone would fill those cores.

| Zen 3, one search each with `--seconds 12`, measured on 04824da | Plain HTTP | HTTPS |
|---|---|---|
| **Touchline Edge** | **6,000** | **4,240** |
| nginx, holding requests, with its best cache lock (100 ms) | 1,737 | 1,590 |
| Varnish | 900 | |
| Touchline Edge over nginx | 3.5 | 2.7 |
| Floor, the median of three | 12,879 | |
| Share of the floor | 47% | |
| One composite; one bare write | 355 µs; 13.0 µs | |

Near the limit, 48% of a burst is compositing, 36% is the kernel, mostly sending, and 11% is our code.
[The journal](burst-goals.md) has the profile and every trial. Compositing is a fixed cost for a site, so fewer
cores carry fewer viewers each, and lead nginx by less.

With a long tail of 36,000 combinations and flat choices, the same twelve cores served 6,600 viewers in 301 ms (one run).

## One full site

    VIEWERS=66000 bench/compare.sh build/release SEED site core

| Zen 3, five runs each, in turn | Measured on a79dc75 | Measured on 17423a8 |
|---|---|---|
| Headline, 25 edges and 30,000 viewers | 116, 131, 114, 132 and 116 ms | 119, 112, 112, 115 and 115 ms |
| Median wait | 32 to 34 ms | 40 to 43 ms |
| Composites for each combination | 1.001 to 1.002 | 1.007 to 1.009 |
| Server CPU in 26 s, joins included | 69 to 72 s | 85 to 89 s |
| Memory, all server processes | 783 to 798 MiB | 953 to 967 MiB |
| Headline, 12 edges and 66,000 viewers | 258, 269, 253, 273 and 271 ms | 277, 262, 281, 260 and 262 ms |
| Joins refused among those, which came at 16,500 a second | None | None |

There the two are level within the spread between runs. On Zen 5, in four pairs on 8edc739, the full site's headline was 86 to 91 ms against
88 to 92, but 96,000 viewers on 12 edges waited 1 to 6% longer in every pair: 250 to 257 ms against 238 to 255.

Most of the extra CPU goes on joins, each of which writes to its member's replicas,
and on keepalives to the viewers' fallbacks. The 25 edges share the 32 vCPUs with the load generator, which takes a quarter of a burst's CPU,
and each build is timed with its own generator. An edge with more cores than compositing threads, as these have, composites while it writes.
That shortens the slowest waits and lengthens the median.

On a quicker Zen 5 host the full site's headline was 59 to 64 ms, as of 1573618.
On Zen 3 the burst's composites and sends alone fill 25 cores for 79 ms.

## Parts and preference changes

    bench/burst.sh build/release SEED parts changes

| One full site, Zen 3, three seeds, measured on 04824da | Seed 74 | Seed 75 | Seed 76 |
|---|---|---|---|
| Headline, whole segments | 136 ms | 129 ms | 127 ms |
| Headline, 4 parts | 73 ms | 75 ms | 72 ms |
| The slowest 1% of the median segment, before 80% of the viewers change a preference | 116 ms | 129 ms | 131 ms |
| After it | 131 ms | 182 ms | 129 ms |

Those changes stand for half an hour's. A viewer stays on its machine when it changes, so more composites cross the site.
`half_hour` plays the whole time, which has been measured only for a smaller site: 6 edges and 7,200 viewers at cost 400, on Zen 5. In two runs (0cfe233 and 230a29c), the slowest 1% waited 0 to 14% longer
in the last two minutes than in the first, and the median viewer 44 to 59% longer.

## Joins over HTTPS

One site of 25 edges on 18 VMs of 2 vCPUs, with viewers on other VMs 30 ms away and three full handshakes a join. Three runs, measured
on 71be38d. While 1,500 a second joined, from 15,000 viewers to 30,000, the slowest 1% of those watching waited 205, 230 and 219 ms.
No join was refused. [The journal](https-joins.md) has the rest.

## Memory

| Figure | Method | Commit |
|---|---|---|
| 1.9 to 2.1 KiB for each further viewer | `bench/compare.sh build/release SEED memory`, three runs: the growth of all server processes together from 14,400 viewers to 43,200, on six edges with 48 combinations. It has three replicas' copies and no kernel buffers. | Measured on 1a87cb0 |
| 21 MiB and 0.8% of a core for an idle edge | The median of 25 edges with one viewer each, over 15 s. A site's two relays take 2.2%. | Measured on ea1660e |

## One process on many cores

    bench/burst.sh build/release SEED threads writes

| Headline of 18,000 viewers on 8 cores, Zen 3, measured on 04824da | 8 processes | One process with 8 threads |
|---|---|---|
| The main job, three runs | 217, 215 and 224 ms | 223, 197 and 233 ms |
| Its median wait | 37 to 38 ms | 74 to 86 ms |
| At cost 1, which leaves the writes, one run | 65 ms | 103 ms |

18,000 viewers is close to one process's limit of 20,000 open files on that machine.

## Writing, HTTPS and pacing

    experiments/viewer_loop/run build/release

These are of the HTTP server alone, on Zen 3, as of d1298aa.

| 600 viewers, two runs | Plain HTTP | HTTPS |
|---|---|---|
| CPU to write an answer | 10 to 12 µs | 18 to 23 µs |
| CPU for a request and its answer | 16 to 19 µs | 30 to 36 µs |

HTTPS about doubles what a viewer costs the server, handshakes apart. A handshake's cost depends on the key exchange:
with P-384, one core could not connect 2,000 viewers a second.

| 1,200 viewers behind 1 Gbit/s with 4 ms of queue, six runs | Slowest 1% |
|---|---|
| Unpaced | 290 to 304 ms |
| `burst_mbit_s = 800` | 56 to 77 ms |

An unpaced burst overflows the queue, and each lost packet costs its viewer TCP's 200 ms. On real hosts, set
`burst_mbit_s` to about 80% of the link.

## A thousand edges on one host

    python3 bench/scale/thousand_edges.py --sites 40 DIR

One run on Zen 5, measured on 7920f51, with 10 viewers a machine at cost 10. The 1,000 edges started in 3.5 s. There was no
violation through the kill of a site, and the headline was 64 ms. The median edge had 44 connections and 83 messages a second,
and no site took a base twice. [The journal](thousand-edges.md) compares 4, 10, 20 and 40 sites.

## Full size

### Over HTTPS, with viewers on other hosts

[benchmark.md](../docs/benchmark.md#on-many-hosts) has the commands. These ran on up to 219 VMs of 4 vCPUs (Zen 5) on shared hosts. Each ran edges of one site and the viewers of another, so
every segment crossed a user-space tunnel. Edges were paced, and sites were 10 to 80 ms apart. Each run had a goal, and then its busiest site went silent.

| One run each, measured on bc6424e | The whole final | Fewer viewers | Fewer sites |
|---|---|---|---|
| Edges; VMs a site | 1,000; 5 | 1,000; 5 | 375; 13 |
| Viewers, and length | 1,189,182; 540 s | 450,000; 90 s | 450,000; 170 s |
| Also | | 4 parts | A quarter of the VMs lost half their CPU for 60 s |
| Wrong bytes, events, preferences or sequence | 0 | 0 | 0 |
| Late or missing video | **105 million of 214 million** | 0 | 0 |
| Impressions counted | 113,027,993: 373 more than were confirmed, and 20 fewer than acknowledged | 16,648,324, exact | 33,312,974, exact |
| Totals' lag | **242 s** | 3.2 s | 3.4 s |
| Headline | Over 1% never came | 356 ms | 623 ms; about 330 before the CPU was taken |
| Longest wait of a displaced viewer | Some never came | 1,208 ms | 1,361 ms |
| Plain segments | 41% | 6 | 0.05% |
| CPU of the median VM at the peak, from outside | 100% | Not read | 45% |
| The virtual network's processes, as that VM saw them | 31% | 13% | 13% |

**The whole final overloaded these VMs, and broke the promises about late video and the age of totals.** Some video was late in the first 10 s, as 300,000 joined, and again from 630,000 viewers. At 1.13 million service
collapsed until they left, because edges did not notice a full network. No run met 300 ms, or 150 with parts. The tunnel has one thread a VM, and compositing was a tenth of the work, so parts gain nothing here.
[The journal](full-size.md#finding-a-layout) has every run and the profiles.

### Over plain HTTP, with viewers beside their edges

    touchline rehearse scenarios/final.toml --cluster cluster.json --listen 0.0.0.0:7900 --workers 250
    touchline rehearse-worker --cluster cluster.json --coordinator URL --host THIS_HOST --processes 3

40 sites of 25 edge processes and 1.2 million connections, through the surge, a goal, and the busiest site killed at the
peak and restarted a minute later. The edges ran on VMs of 8 vCPUs (Zen 5) on shared hosts, joined by a user-space tunnel that drops bursts.
The site that was killed had eight VMs, and only its edges were paced, to 400 Mbit/s. Four more VMs of 4 vCPUs held the origins and the coordinator.
Viewers ran on their site's VMs and outlived it, each on the VM most likely to serve it, so most segments crossed no network until
the kill. Sites were 10 to 80 ms apart, by delay in the mesh.

| One run each, measured on 6bdfc2d | Goal | One VM a site (47) | Two VMs a site (86) |
|---|---|---|---|
| Violations, in 230 million segments | 0 | 0 | 0 |
| Impressions acknowledged, confirmed and counted | Equal | 230,425,464 each | 230,427,734 each |
| Headline | 100 ms; 300 on 40 machines | 356 ms | 261 ms |
| Wait: median, 99.9th percentile, longest | 300 ms at the 99.9th | 96, 418 and 1,269 ms | 58, 337 and 1,321 ms |
| The worst site's 99th percentile | 300 ms | 446 ms | 347 ms |
| Longest wait of the 37,330 displaced viewers | 1,200 ms | 1,269 ms | 935 ms |
| Bystanders hurt | 0 | 166,592 | 30,884 |
| From a join to the first segment, 99th percentile | 300 ms | 228 ms | 136 ms |
| Plain segments and refused joins | 0 | 0 | 0 |
| Totals' lag | 5 s | 3.0 s | 2.8 s |
| Composites for each combination | 1.1 | 1.021 | 1.024 |
| Server CPU in 540 s and memory, etcd apart | | 26,213 s; 30.1 GiB | 26,395 s; 29.9 GiB |
| CPU at the peak from outside, viewers and tunnel included: median and busiest VM | | 46 and 59% | 28 and 42% |
| Bound on the clocks' error | | 11 ms | 23 ms |

Neither goal for the headline is met. One wait over 300 ms makes a hurt bystander, so that count is mostly the ordinary tail.
**The hosts were quiet in these runs,** and took at most 1% of any VM's time. On slower and busier hosts, most runs had
video over 2 s late: [the journal](full-size.md) has them all.

## Density

    touchline rehearse scenarios/steady.toml --density 10 --cluster ...

Sites of 25 machines with 12,000 viewers each, at the default cost. Each edge shared a Zen 5 VM with its viewers, which used about as much CPU as it did.

| One run each, measured on 6bdfc2d | vCPUs a VM | Headline | Median wait | Impressions, all counted |
|---|---|---|---|---|
| One site, 300,000 viewers | 4 | 241 ms | 63 ms | 12,306,615 |
| Three sites, 900,000 viewers | 2, up to 23% stolen | 543 ms | 138 ms | 36,925,015 |

Neither had a violation or a plain segment. Twelve million viewers would be 40 such sites, which has not been tried. That rests on these runs
for one site's load, and on the full-size runs for 1,000 machines: the origins' work follows sites and shards, and not viewers.
