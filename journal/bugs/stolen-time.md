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

**It is not the whole cure.** [The next quarter](../the-whole-final.md#the-final-code) was late on one such VM, while a lost site's viewers arrived.

**What it costs.** A VM that loses half of its time, on a link that is also full, may keep 150 ms more in that link's queue. Loss still cuts its window. We did not play that case.
