# Distance and thin links on one host

## The problem

Every collapse that we found needed viewers across a network, and a rehearsal on loopback had none. It needs a round trip that
depends on the viewer's site, and a cap on what each edge sends, for tens of thousands of connections.

## Round trips

| Option | Outcome |
|---|---|
| `netem` | The right tool, but the kernels that we test on lack it. |
| A userspace switch | Used only with [a shared queue](#a-shared-queue). Every packet of a burst passes through one process, which would be what a run of the headline measured. |
| **Delays in the load generator** | Chosen. It needs no privilege, and also works against a running cluster. |

The price is that TCP sees no delay. There is no slow start, so a large segment on a new connection comes too soon. A hedge that is
cancelled during its emulated handshake never reaches the edge, so false alarms on new connections look cheaper than they are.
That favours the designs that [lost](failover.md), so it does not change the choice.

## Links

A token bucket in the edge would have tested our imitation of a link. The kernel's HTB is there, so each edge's address gets a
class on the private namespace's loopback, with Linux's usual queue under it. Sockets then fill and drain as real ones do, and
heartbeats share the queue with video. Loopback's MTU is lowered to 1,500 bytes, or TCP's first window would hold a whole segment.

## A shared queue

The full-size collapse needs a queue beyond the edges, and any window that cures it is flattered if the kernel measures no round trip. So with
`shared_mbit_s` the delay is real, and the load generator adds none.

| Option | Outcome |
|---|---|
| `netem` where there is one | Not built. We could not have tested it, and the two ways would give different figures. |
| TBF or HTB on the sender's device | Not built. The kernel tells a local sender of a drop and holds it back, which a carrier does not. It has no delay either. |
| A second namespace for the viewers | Not needed. Routing rules ahead of the local table send loopback's packets out through a TUN device, so addresses and partitions stay as they are. |
| **A delay line on that device, which also holds the queue** | Chosen. The queue is arithmetic on departure times, so its counts are exact and a squeeze is one assignment. |

The device takes TCP's offloaded packets whole, and the queue counts them as packets of 1,500 bytes and cuts off those that overflow. Eight downloads
filled 98% of 1 Gbit/s on 0.67 of a core, which includes the receiving TCP of both ends. Small packets cost more: a squeeze took 0.85 of a core. A viewer's
address names its nearest site, so the line adds the distance to other sites, and round trips are mixed.

Here are cd23e78's servers under it, one run each. The host's 32 cores were busy with other work. The line was up to 61 ms behind, and once a run had collapsed, the generator's loops
were up to 1.7 s behind, so the counts of late segments are rough.

| Scenario | Late, of those due | Goodput | Dropped | Connections | Hedges |
|---|---|---|---|---|---|
| `full-network`: 8,982 got in where 4,315 fit | 364,353 of 375,828 | 52% | 2,553,009 | 334,076 | 278,829 |
| `squeeze`: late to the end | 215,859 of 404,826 | 45% | 980,042 | 146,675 | 117,666 |
| `short-queue` | 78,690 of 155,566 | 59% | 1,023,774 | 82,252 | 136,550 |
| `downloads`: 67 joins took over 1 s | 0 of 48,946 | 20% | 109,639 | 4,235 | 797 |
| `gigabit`: a headline of 293 ms | 0 of 11,879 | 3% | 12,441 | 1,212 | 0 |

The late also count stock players, to whom nothing is due. With a real round trip, eight BBR downloads keep 60 ms in the queue. A first run of `downloads`, with twice as many runnable
processes as cores, had 19,461 late and a generator that was 4 s behind: read `generator.loop_lag_ms` before believing a run.

`gigabit` first had the usual 30 ms and compositing, and one thread then dropped nothing: it was slower than the link. With a cost of 1 and no round trip it is the case that we meant.
In `stall-on-slow-hosts`, edges that ran for 50, 35 and 25% of the time made 0, 5,360 and 13,510 segments late. The file has 25%.

## Several matches

Each further match is a whole rehearsal of its own, with its own publisher, checker and totals, in the same worker processes. We
chose that over unchecked background load because the faults that it is for, such as one match's bytes or impressions showing in
another, are seen only by checking every answer.

## What each emulation leaves out

| Condition | How | Limits |
|---|---|---|
| Distance between nodes | Each node delays its messages to the others. | The publisher has no delay. |
| `viewer_rtt_ms`, with no shared queue | The load generator delays each request and answer by half a round trip, and a new connection by one more (two with HTTPS). | TCP sees no delay, so there is no slow start. Preference changes and posted receipts pay for no handshake. |
| `shared_mbit_s`, and `viewer_rtt_ms` with it | Packets of 1,500 bytes pass a delay line on a TUN device, which holds the queue. TCP sees the round trips and the drops. | Needs `iproute2` and `/dev/net/tun`. The way from the viewers has no queue. An isolated edge's packets still pass it. |
| `link_mbit_s` | A `tc` HTB class for each edge, with a 1,500-byte MTU. | Needs `iproute2`. |
| `isolate`, `cut` | `nft` rules drop the packets. | Needs `nftables`. |

The last three need the right to make a network namespace, and the scenario is refused without it. The cluster then lives in
that namespace, out of reach of your shell.

With `--cluster`, viewers get an emulated delay only if `viewer_rtt_ms` is above 0.
