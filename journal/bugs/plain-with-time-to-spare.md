# Edges sent plain overlays with time to spare

## The problem

When 70,000 viewers joined ten edges in 12 s, [8 to 6,782 segments were plain](../known-capacity.md#played-again-after-the-fixes), although a burst took about 200 ms.
In 0.5.0, 41 to 89% were, sometimes to the end of the run. Nobody knew why.

We expected the joins' handshakes to be the cause. So we counted each place in the code that chooses plain, and logged each class's time every 2 s.
In a run with 13,303 plain segments, nearly all were given up in one burst at each of two edges. At the edge whose log we read, that was **4 s after the last join, when its loop was at its idlest.**

## The cause

An edge [gives up its composites early](slowed-edge-went-on-compositing.md) if it seems to have lost its processor. That rule came in 98203a91, between the last clean build and the first bad one.

1. It compares the elapsed time of compositing with its processor time. A cheap composite takes far longer to hand over than to make, so a sound host can look four times too slow. In 0.5.0 that was the whole test.
2. A later fix also asked whether the loop had gone without the processor since the burst began. But a burst's first review ran *before* its clock was restarted, and so measured the whole of the last period.
   A loop that was under a quarter busy failed that test. The edge in question had used 463 and 499 ms of its last two periods.

That would explain why it depended on the host, and why it could last: plain segments leave the loop idler still. We did not bisect 0.5.0 to confirm it. A simulated edge that is 19% busy sent 29,689 of 30,000 segments plain.
The clock now starts first, and the rule applies only during a burst.

## Others of the same kind

Each of these gave up overlays for a shortage that the viewer did not have. The counts are from the simulations that now test them.

| Cause | Plain before | Change |
|---|---|---|
| A newcomer asked just before a burst, and the time to write to all the others was taken off its 150 ms. | 1 in 600 joins | Every composite has 150 ms, however many others wait. |
| Other work held up the end of a burst. The cost of those last writes was applied to all viewers, until the next burst. | 2,516, from one such burst | What has been written counts as it was timed, and the next burst starts from this one's mean. |
| Handshakes filled what slow writes left of the loop. | 7,600 in 10 s | The viewers' own work must take half of the loop. |
| Writes took over 350 ms, so stock players' older segments were not rendered, even between bursts. | 30 of 30 | The loop must be saturated too. |
| With HD, a latecomer's composite waited for the compositing thread, although its bands were drawn. | Not simulated | It is joined on the loop, and never given up. |

The second change first applied to every edge. Viewers whom a starved edge had lost then came back too slowly, on eight seeds of eight. It now applies only if the last period's measured delay was under 550 ms.

## Results

These are all the real runs of the rush. The VM had 32 Zen 3 vCPUs, 14 of them for the servers. The builds carried the counters above.

| Build | Seed | Refused | Plain | Late | Headline |
|---|---|---|---|---|---|
| df6ae070 | 9301 | 0 | 2 | 0 | 258 ms |
| | 9302 | 0 | 13,303 | 0 | None |
| 0.5.0 | 9391 | 17,913 | 690,921 | 0 | None |
| bc451263, with [the new sum for arrivals](../room-for-arrivals.md) | 9391 | 0 | 7,086 | 0 | None |
| | 9302 | 0 | 0 | 0 | 313 ms |
| | 9343 | 0 | 0 | 0 | 264 ms |
| A trial that believed no steep rise, on a starved VM | 9391 to 9393 | 84,341 to 112,686 | 3,265 to 449,621 | 36,131 to 50,679 | None |

The run with 7,086 kept no logs. That is one edge's audience once, which led us to the held-up burst in the second row of the first table. **That fix has been seen to work only in simulation.**

The last three runs say nothing about the change that they were meant to try. The vCPUs waited about 1,000 s for their host in each run of 80 s, and the viewers' own loops lagged by up to 1.8 s.
That change, to delete the steep rise, passed every simulated edge. We kept the rule because [real starved hosts](../first-slow-burst.md) prompted it.

Starved edges do no worse for all this. `starved.toml` ran once with each build, on five edges and 12 Zen 5 cores. Of 2.0 million answers, df6ae070 had 160,926 late and 613,700 plain, and the final code had 153,166 and 585,718.
