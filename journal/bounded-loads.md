# Bounded loads, and whether a lost site cascades

A site dies at the peak, its viewers land on the neighbours, those slow down until players give up on them, and the
players go on to the next. [docs/overload.md](../docs/overload.md) describes what we built against that. This page
has the comparison, the runs that failed, and what is still unproven.

## The designs

The losers are in `experiments/placement/rivals.cpp`. They place joins with the product's parts, so they differ only
in what happens after a fault.

| Design | Fallbacks | A full machine |
|---|---|---|
| Plain ring | The successors on one ring of sites, each near the last | Takes everyone |
| Bounded ring | The same | Redirects to its successor |
| Scatter | The session's replicas, in a dozen sites | Takes everyone |
| The product | The same | Serves at once, reserves a place elsewhere, then redirects once |

## In simulation: 40 sites of 25, 1.2 million viewers

    ninja -C build/release simulate_cascade
    build/release/simulate_cascade --design ring --seed 211 --loads ring.csv

The directors are the real code, on the schedule of `cascade.toml`. Gossip, machines and viewers are models. A machine
answers its viewers one after another, in 250 ms at its capacity of 1,300. A player gives up after 600 ms and asks its
next URL. There is no compositing and no cost for a new connection. Ranges are over seeds 211 to 213.

| | Plain ring | Bounded ring | Scatter | The product |
|---|---|---|---|---|
| Fullest machine 10 s after the first fault | 2,426 to 2,445 | 1,300 | 2,067 to 2,116 | 1,300 |
| And after the second | 3,125 | 1,300 to 1,301 | 2,091 to 2,375 | 1,300 |
| Bystanders hurt | 51,457 to 51,615 | 0 | 13,198 to 15,625 | 0 |
| Players who gave up on a healthy machine | 11,158 to 11,188 | 0 | 0 | 0 |
| Longest wait of a displaced viewer, ms | 839 to 844 | 1,298 to 2,277 | 788 to 799 | 788 to 799 |
| Redirects | 0 | 704,000 to 712,000 | 0 | 106,000 to 108,000 |
| Away from home at the end | 58,000 to 59,000 | 59,000 to 60,000 | 58,000 | 5,600 to 6,300 |

![Load by site in simulation, seed 211](bounded-loads-simulated.svg)

- **The plain ring cascades, for one step.** The site that absorbed the first fault dies, its successor passes the
  point where players give up, and the overflow goes on to a third. It stops there because a modelled machine that is
  overloaded stays up.
- **The bounded ring does not cascade,** which was the surprise. It pays in time instead: a viewer walks about a dozen
  sites while its segment is due, and breaks the 1,200 ms goal on every seed.
- **Scatter alone is not enough.** Sites look nearly level, but a few shards pick the same fallback machine.
- With machines that answer everyone in 100 ms (seed 214), no design hurts a bystander. Placement matters only when
  capacity is set near what a machine can do.

After the changes listed below, the product's results on seeds 231 to 233 were the same: 1,300, no
bystander, no refusal, and 789 to 819 ms. Joins at 60,000 a second for 20 s were all admitted in their own sites.
A machine had asked at most 143 others by the end of a run, and 24 in a run with no fault.

## On real processes: 8 sites of 3

On an 8-core EPYC virtual machine, with `--density 0.4 --capacity 680 --cost 100 --duration 150 --seed 111`. That is
11,520 viewers; we did not search for the largest size that fits. No run had a violation.

| | Plain ring | Bounded ring | Scatter | The product |
|---|---|---|---|---|
| Fullest machine 10 s after each fault | 997, 1,471 | 679, 680 | 616, 786 | 610, 680 |
| Longest wait of a displaced viewer, ms | 964 | 1,295 | 983 | 966 |
| Redirects | 0 | 5,975 | 0 | 1,625 |
| Headline, ms | 235 | 284 | 259 | 264 |
| Bystanders hurt | 0 | 0 | 0 | 0 |

![Load by site on real processes](bounded-loads-real.svg)

The loads have the shapes of the simulation, but nothing cascaded: edges on one host share its cores, so an overloaded
one borrows those of the dead. We have not shown the ring's cascade on real processes.

## Against the goals, with a machine for each site

Nine 8-core EPYC virtual machines for each run: one for each site, with its three edges (`--threads 2`) and its viewers,
and one for the origins. Commit 4e4d2ac, seeds 241 to 243, 8 sites of 3 at the default cost, with round trips emulated
between sites. The faults were applied from outside, by nftables and SIGKILL, so their targets had to be fixed ahead:
site 0 and its nearest neighbour stand for `site:busiest` and `site:neighbour`. The audience is even over the sites.

| | `cascade.toml`, capacity 1,700 | Five times capacity for a minute |
|---|---|---|
| Viewers | 28,800 | 35,900, of 180,000 who tried |
| Violations, plain segments | 0, 0 | 0, 0 |
| Headline, ms | 159, 143, 158 | 217, 149, 149 |
| Bystanders hurt | 0, 0, 0 | |
| Fullest machine 10 s after each fault | 1,470 to 1,482, then 1,694 to 1,697 | |
| Longest wait of a displaced viewer, ms | 1,244, 1,184, 1,244 | |
| Joins refused | 0, 1, 1 | 746,000 to 758,000, none with room |

Both meet their goals, and acknowledged, confirmed and counted impressions were equal in every run. Two things fall
short. On two seeds the slowest viewers of the silent site waited 44 ms longer than the 1,200 ms that we aim for. And
two joins were refused with room; we did not trace them, but a restarted edge does refuse until it has the feed.

## Against the goals, on one host

The host has 32 virtual cores, and other work was running on it throughout. Its runs are of commit 990f4f2.

**`cascade.toml --sites 8 --machines 3 --capacity 1700`: missed on bystanders.**

| Run | Violations | Fullest after 10 s | Displaced, ms | Headline, ms | Bystanders hurt |
|---|---|---|---|---|---|
| Seeds 203 to 205, at once on the host with staggered bursts | 0 | 1,694 to 1,696 | 1,093 to 1,115 | 515 to 560 | 9,214 to 11,025 |
| Seeds 151 and 152 on the virtual machine, at density 0.4, capacity 680 and cost 100 | 0 | 678, 679 | 951, 960 | 145, 154 | 0 |

A third run on the virtual machine, seed 153, was not collected. In the exact runs the slowest 1% already waited 400 to 460 ms before any fault, and a viewer who is late within 30 s of
a fault counts as hurt. Every bystander that the reports list was late, none was given plain, and the edges logged no
move for lateness. Sites of three are bound by compositing: even with a core for each edge, 1,500 viewers a machine
gave a headline of 330 ms. So we doubt that 32 cores of this kind would pass, even with nothing else running.

**`overload.toml` at the same size, seeds 209 to 211: met.** No violation, 128,000 to 133,000 joins refused and none
of them with room, and video never later than 1,909 ms. The last plain segment came at 174 s, 4 s after the herd made
the load fit. `experiments/placement/least_plain.py` gives the least that was possible:

| Stretch | Plain, seed 209 | Composites made, a site | Least with that many | Least with a whole core each |
|---|---|---|---|---|
| Before the scatter | 28.3% | 841 | 28.7% | 16.0% |
| After it | 64.0% | 807 | 63.5% | 49.7% |
| Network full | 57.8% | 782 | 58.3% | 49.7% |

The choice of who goes plain is as good as the estimate can tell. The gap to the last column is CPU that the edges did
not get, since they had 0.77 of a core each. That column takes 4.3 ms a composite, the median with every core busy,
and a deadline of 1,750 ms. [late-or-plain.md](late-or-plain.md) has the same sum on cores that nothing else used.

**Five times capacity for a minute (`experiments/placement/flood.toml`): met in a site of six, missed in sites of three.**

| Run | Headline, ms | Violations |
|---|---|---|
| 1 site of 6 on the virtual machine, seeds 144 to 146 | 190, 211, 215 | 0 |
| 2 sites of 3 there, seeds 141 to 143, before joins went to their makers | 367, 443, 380 | 0 |
| The same, seed 141, on later code | 334 | 0 |
| The control for that: just as full, with no flood | 330 | 0 |
| 8 sites of 3, seeds 206 to 208, all three at once on the host | Collapsed | 1.3 million `delay` each |

The control shows that 183,000 refusals cost the viewers nothing. The collapse is described below.

One edge, driven by `wrk -t2 -c64 -d4s -s experiments/placement/joins.lua` on the virtual machine, three runs each,
admits 31,000 to 39,600 joins a second by itself and places 27,000 to 28,800 over a site of six. With the network full
it refuses 37,900 to 40,600 a second, having given out exactly the 600 slots that there were.

## What failed, and what it found

1. **Served at once was not enough.** In the first full simulation, 6,421 bystanders were late. A move took effect at
   the viewer's next request, so the machine where it landed carried it through one burst. Now its held request is
   redirected as soon as a place is found, and displaced viewers are written last.
2. **A slow machine shed too many,** which then drifted back. It judged an old burst by its present viewers.
3. **Failovers left slots behind.** In `overload.toml` on a starved host (151,955 `delay` violations), viewers went
   round their URLs and held a slot at each for 30 s. Joins were refused with the network half empty. A machine that
   takes in a viewer now tells the other replicas to free its place.
4. **Correcting by lateness caused the cascade that it was meant to prevent.** This was our worst guess. At first a
   machine gave up viewers after three bursts over 300 ms, to any machine under its bound. One run made 2,306 such moves
   for nothing. Requiring the target to be within 240 ms was not enough: `cascade.toml` on seed 202 had 2,924 of them,
   12,383 bystanders and one `delay` violation, on a busy host. Then, at 40 sites of 25 on real machines, sites at
   309 ms spilled to sites at 240 ms, and the network fell. The lateness was compositing, which a move hardly reduces
   at the source and adds to at the target. The simulation has no compositing, so it could not show this. Now the source
   must be past 600 ms and the target within 200 ms, and 2% move a second. The price is that a machine can stay between
   300 and 600 ms with nothing done about it.
5. **The cure for 3 admitted too many.** Three floods at once starved the load generator, whose loops fell up to 2.8 s
   behind, so its viewers timed out and went round their URLs. All their slots were then freed and given to joiners:
   42,800 viewers held 36,000 slots, and the runs never recovered. Old slots now go only when a machine still has the
   viewer. A simulated test shows the fault and the fix. The flood at 8 sites of 3 has since passed with a
   machine for each site, where the generator was not starved, so only the simulation has tried the fix itself.

Two other cascade runs on a saturated host showed only the host: one at quarter density had 4,846 bystanders and no
violation, and we stopped seed 201 at about 75 s, with plain segments before any fault and `delay` violations after it.
