# Placing a viewer on the maker of its combination

Each combination has one maker in a site. If joins are placed by hash alone, all but one in *n* composites cross
the site's network, once for every machine that wants them. The rival sends each joiner to its combination's maker,
as long as that machine is under its fair share.

The risk is an uneven spread: the most popular combination has about 3% of the audience.

## Measured

One site of 6 machines on an 8-core EPYC virtual machine, one thread each, loopback, 50 s, seeds 131 and 132. Every
answer was checked, and no run had a violation or a plain segment. The rival at that time also ordered the overflow
machines by combination.

| Workload | Placement | Headline, ms | Median wait, ms | Server CPU, s | Composites sent in 20 s, MB | Viewers a machine |
|---|---|---|---|---|---|---|
| 4 KB, 7,200 viewers | By hash | 162, 153 | 36, 34 | 41.1, 40.2 | 156, 150 | 1,172 to 1,223 |
| | By combination | 160, 160 | 31, 31 | 41.4, 42.7 | 37, 36 | 1,134 to 1,228 |
| 200 KB, 1,200 viewers | By hash | 175, 165 | 76, 81 | 37.4, 39.9 | 1,601, 1,636 | 195 to 206 |
| | By combination | 126, 107 | 54, 55 | 30.9, 33.3 | 566, 627 | 194 to 206 |

The bound keeps the spread even whatever the first choice is. At 4 KB nothing changes but the
traffic, since compositing sets the headline. At 200 KB the rival wins on every count, even over loopback.

## Chosen

By combination. It is one term in the order in which machines are asked, so it costs a few lines. It only applies to
joins in their own site. Nobody is moved after a preference change, so the gain decays: at six changes an hour, half
the viewers have changed after seven minutes, and those are then no better off than by hash. These runs are too short
to show that. Moving them would cost a new connection and lease each, which we did not try.

Turning it on exposed a bug. With many machines choosing the same target, a site-mate's gossip, up to 400 ms old,
overwrote its later answers, and the fullest machine in a simulated surge reached 420 viewers against a mean of 400.
A note may no longer lower a count that a recent answer gave.

## Those who do not fit

The product first sent a joiner whom its maker could not take to the next machine in the *join's* own order. The popular makers turn
away a share of all their combinations, rare ones too, and each of those was then wanted on many machines. Ordering by
combination keeps them together. 24 edges on 12 cores, 260,000 viewers, seeds 1 and 2:

| The others are ordered | Composites sent, a segment | Headline, ms |
|---|---|---|
| By the join | 16,330 and 16,570 | 311 and 308 |
| By combination | 7,529 and 7,585 | 296 and 292 |
| **By combination, those below the mean first** | 7,840 and 8,157 | 317 and 281 |

The second row failed the test of evenness, with 417 viewers against a limit of 416: every machine sends the same overflow to the same
place before it hears that the place is full. Halving the slack of 2% mended that and put too few viewers on their maker. So overflow
now stops at the mean, and the slack is left to each maker's own. The headlines differ by no more than the noise; the traffic is halved.

## Repeating it

These commands work at 0a10ac17. Since placement moved to the control loop, the losing designs run only in the simulation.

    ninja -C build/release touchline touchline_rival
    build/release/touchline rehearse experiments/placement/large_segments.toml --duration 50 --threads 1
    PLACEMENT_DESIGN=by-hash build/release/touchline_rival rehearse experiments/placement/large_segments.toml \
        --duration 50 --threads 1

As built into the product, on seeds 133 and 134, that gave headlines of 140 and 108 ms against 149 and 139 ms by hash,
and 33.3 and 31.7 s of CPU against 39.3 and 37.8 s: a smaller gain than in the first runs.
