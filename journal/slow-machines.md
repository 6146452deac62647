# A site judges its own starved machines

**The problem.** At [full size](why-it-collapsed.md), a fifth of the hosts lost over 20% of their time, and they were the whole tail. In a later run of 36 hosts, all 13,794 late segments came from one host that lost 50 to 65% to its hypervisor.
Its edges read a delay of only 0.14 to 0.32 s for 8 s, so they took displaced viewers, and then fell 1.4 to 3.5 s behind. Once they were nearly empty they read 0.002 s, and opened again while still starved.

## What to judge by

| Signal | Verdict |
|---|---|
| The viewers' delay, against the site's | It was the plan. It comes late, it blames a machine for waiting on a slow owner or relay, and it vanishes with the viewers. |
| Compositing's elapsed time over its processor time | It already ejects an owner within a burst, and stays. But an ejected machine composites nothing, so the figure lapses. |
| A probe that spins for a few ms | It would take a noticeable part of what a starved edge has left. Not built. |
| **The kernel's counts: waits for a core, and stolen time over busy time** | Chosen. They need no viewers, and cover neighbours, quotas and hypervisors. |

Stolen time is divided by the busy time and not by all time, since an idle core has nothing to steal. The kernel does not count a stopped process's time, so the loop's own timings stand in for that. They show it only while the control thread serves viewers.

On shared hosts every edge waits for a core about as long as it runs, so only the ratio to the site's median means anything. Each machine gossips the median of its last five half-second samples, and all apply [one rule](../src/cluster/slow_machines.h).

## Two steps

A verdict needs twice the median slowdown, and a delay of over 150 ms so that idle edges are left alone. It takes away relay duty, combinations and newcomers, none of which evicts anyone.
Viewers move only while the delay is over 300 ms, and in proportion to it. Moving them in proportion to the slowdown would have moved about a tenth of a full network's audience all the time.

A verdict is never lifted to make room for a worse machine. Otherwise, under a general overload, machines would take turns at being emptied, and the ceiling would bound nothing.

## In simulation

Five edges have 1,000 viewers each and are a fifth busy. One is slowed. Figures are for two seeds, and all 5,000 viewers were admitted in each.

| Processor lost | Verdicts | Plain in the first 6 s | Plain in the next 20 s | Late | Viewers who stay |
|---|---|---|---|---|---|
| 50% | Off | 0; 0 | 0; 0 | 0 | 999; 997 |
| | On | 0; 0 | 0; 0 | 0 | 464; 462 |
| 80% | Off | 2,154; 308 | 3,434; 462 | 0 | 769; 761 |
| | On | 620; 0 | 0; 0 | 0 | 195; 184 |

Two earlier workloads failed, and show the limits.

- With dearer writes, the healthy edges' own delay was near 300 ms. The viewers whom they took made them late, and some of their own viewers then moved.
- Stock players come back to the slow edge for each segment. Where a redirect costs as much as a small segment, moving them saves little: only a quarter of their segments were served well when the redirects alone needed more than the loop had.
  A 503 for the playlist would move those that can fail over for good, but to another site. That was not built.

## On real processes

Nine edges were each held to a third of a core by a cgroup, with 13,500 viewers, half of them stock players. One site's relay lost 80% of that for 30 s. The machine was busy with other work.

| Code | Plain | Late | Viewers admitted | The verdict came after |
|---|---|---|---|---|
| 0.7.0, three runs on quiet cores | 10,180; 3,688; 14,597 | 0 in the two that we have | | |
| With verdicts, and no rule on lost processor time | 1 | 23 | 13,500 | Under 2.7 s |
| The final rules | 315 | 0 | 13,500 | Not read |
| The same, with 50% lost for 20 s | 57 | 0 | 13,500 | Not read |

The 23 were viewers who had been given a place elsewhere, but were to be served one more segment first. A starved edge now redirects them at once.

These are single runs. In the last two, nearly all the plain segments came within 4 s of the fault, no bystander was hurt, and 53 and 24 attempts to join were refused.

## When nobody shares a combination

The same nine edges played 7,900 viewers with 100,000 combinations, at a cost of 1,000. The goal was under 0.1% plain, and it is missed. The machine was busy, and each edge's slowdown was about 5.

| Tried | Peak viewers | Plain, of about 160,000 |
|---|---|---|
| Admission does not count compositing | 7,900 | 14,910 |
| It counts compositing's elapsed time, with what was given up | 7,883 | 6,606 |
| An edge also makes ahead the stock players' composites that it owns | 7,900 | 6,970 |

Neither change is in the product, whose admission counts compositing's processor time. In a simulated edge the first gave 3 plain segments among 933 viewers. On real edges it stopped joins near 760 viewers, and opened again
when a third of them chose alike, so the plain came when they scattered. The steady rest, about 2%, matched the refusals of old segments, which stock players ask for. The second change was aimed at those, and the build that had it failed two simulations of starved edges.

With overlays in the picture in 50 languages, one segment needed 102 new bands, and 3,044 segments were plain among 3,600 viewers. Bands would have to be drawn before their segment comes.
