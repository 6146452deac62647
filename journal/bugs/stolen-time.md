# A hypervisor's delays were taken for a full link

**How it showed.** Two runs of [a quarter of the final](../the-whole-final.md) had 723 and 427 late segments that no fault of the scenario's had caused. Those that were printed came from one and two of the 90 VMs.
Those VMs were losing 26 to 62% of their time to their hosts. Their edges' loops were mostly under half busy, but their send windows had fallen from about 5 MB to 0.15 to 0.5 MB.

**The cause.** On such a VM a packet waits tens of milliseconds for a core to run, however slowly it is sent. The window took that for a queue in the network, and went on cutting, since the delay never fell.
It stopped at the pace of one burst a period, which leaves no time for anything to go wrong.

**Options.**

| Option | Result |
|---|---|
| Never pace under 1.4 or 2 bursts a period | 8 and 26 of the simulations of full links failed. |
| Go by how late the edge's own timers are | Not built. A process that waits for a core delays no packets, so a busy host would overfill a real link. |
| Let the queue's target grow with the kernel's count of stolen time | Kept. It is 150 ms × stolen ÷ not stolen, up to 250 ms, and so nothing on a machine of its own. |

The 150 ms is from those edges' round trips, which were about 120 ms with half of the time stolen.

**A real-time process does not reproduce it.** One that took 10 ms in every 20 from six of 27 VMs made nothing late, so the trial had to wait for real hypervisors.
Every other edge of 250 had the change, three edges to a VM, while 300,000 viewers watched for 130 s. These are the edges' delays in each 2 s:

| Time stolen from the VM | Periods, without and with | Slowest tenth without, ms | With, ms | Over 1 s, without and with |
|---|---|---|---|---|
| Under 10% | 6,250 and 6,831 | 90 | 90 | 0 and 0 |
| 10 to 30% | 1,524 and 1,613 | 110 | 110 | 0 and 0 |
| 30 to 45% | 96 and 101 | 817 | 170 | 3 and 1 |
| Over 45% | 50 and 35 | 2,309 | 320 | 9 and 2 |

The run had 113 late segments. The 89 that were printed came from one VM's two edges without the change, and none from its edge with it.
It is one run, and the last two rows are of a few VMs. In the run before, with no change, the same two halves had 2,290 and 1,710 ms in the last row.

## Measuring the delay

The allowance was not the whole cure. [The next quarter](../the-whole-final.md#on-zen-3) had 1,196 late segments, most of them on one VM, while a lost site's viewers arrived.
That VM had been losing 23% of its time, which allows 45 ms. It then lost 42%, and its round trips reached 265 ms. One of its edges sent 513 segments in 2 s to 1,000 viewers, which is half of the least pace.

`host_delay_test.cpp` plays that VM: three edges, each stopped for 40% of the time, with a delay that wanders and a TCP that repeats whatever is 230 ms late. It showed three causes.

1. The edge already measures the delay that it meets while idle. But that is a mean of 32 samples, and a burst gives one, so it took a minute to follow. The first five probes of a burst now raise it at once, by no more than eight times the allowance. The window grows with it, to keep its pace.
2. Those probes were given up as lost before they had arrived. They are now waited for.
3. The pace has a lead of 2 ms, so an edge that was stopped for 50 ms lost those turns for good. It now makes up for as much as the allowance.

These are the bursts that were unfinished when the next came, of 64 in each cell, on 16 seeds:

| Change | A delay of 100 to 250 ms | 0 to 300 ms | 100 to 300 ms, from within a burst | 200 to 400 ms |
|---|---|---|---|---|
| None | 60 | 32 | 52 | 58 |
| The first alone | 10 | 21 | 16 | 42 |
| The third alone | 56 | 29 | 44 | 63 |
| The first two | 4 | 10 | 8 | 19 |
| **All three** | 0 | 3 | 0 | 5 |

What remains needs a delay beyond TCP's time-out. The cost is on a starved VM whose link is also 80% full. An edge there can take its neighbours' queue for the host's delay, so a deep queue reached 478 ms where it had reached 136,
and a queue of 100 ms dropped 3% where it had dropped 1.5%. No burst was unfinished in either. A machine that loses no time is unchanged.

| What lost | Why |
|---|---|
| Believing a burst's first probes on any host, which would also cure a host that is merely busy | The edge that begins last meets the others' queue. A link that drops to 120% of the need made video late in all four of its tests. |
| Pausing four times a period to measure the delay | It spared one more burst in 64, and let a full link's queue grow to 550 ms where it had been 240. |
| An allowance that grows as the burst falls behind | A full link with a queue of 100 ms dropped a third of its packets. |
| Asking for a longer queue before the least pace is halved | It changed nothing, once the other three were in. |
