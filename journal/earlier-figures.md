# Figures that the performance pages no longer carry

[docs/performance.md](../docs/performance.md) states each figure once. These comparisons between versions and runs were
there until 0.2.0 (a79dc75), with 4 KB stand-in segments, loopback and plain HTTP.

## One full site, against the baseline

`touchline rehearse scenarios/steady.toml --sites 1 --machines 25 --duration 45`, on Zen 5, three runs each, alternating.

| | [The baseline](baseline.md), 71f4d75 | As of 1573618 |
|---|---|---|
| Headline | 70, 77 and 71 ms | 62, 59 and 64 ms |
| Median wait | 28 to 29 ms | 22 to 23 ms |
| Composites for each combination | 1.001 | 1.001 |
| Server CPU | 71 to 76 s | 59 to 70 s |
| Memory, all server processes | 872 to 891 MiB | 811 to 827 MiB |

The Zen 3 headline of 123 to 144 ms was taken before writes went ahead of compositing.

## The floor moves with the host

The benchmark measures the floor once, at its end. On one Zen 5 VM it came out as 22,976, 26,907 and 34,022 viewers a core,
against which the product's 18,216 is 79, 68 and 54%. The README of a79dc75 gave 18,200 as the figure for Zen 5. On
another Zen 5 host the same commit gave 9,580, so the README now gives a range.

## Full size

Six of the seven runs before the two on 6bdfc2d, on slower VMs and older code, had video over 2 s late. Two of them did from
the moment that a host took half of a VM's CPU. [full-size.md](full-size.md) has each.

## Large segments over slow links

While every composite was shared inside a site, 500 KB segments over 200 Mbit/s made the wait 300 ms or more
([sharing.md](sharing.md)). An edge now renders its own when that is quicker than the transfer.
