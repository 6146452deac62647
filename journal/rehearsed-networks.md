# Distance and thin links on one host

## The problem

Every collapse that we found needed viewers across a network, and a rehearsal on loopback had none. It needs a round trip that
depends on the viewer's site, and a cap on what each edge sends, for tens of thousands of connections.

## Round trips

| Option | Outcome |
|---|---|
| `netem` | The right tool, but the kernels that we test on lack it. |
| A userspace switch on tap devices | Not built. Every packet of a burst would pass through one process, which would then be what we measured. |
| **Delays in the load generator** | Chosen. It needs no privilege, and also works against a running cluster. |

The price is that TCP sees no delay. There is no slow start, so a large segment on a new connection comes too soon. A hedge that is
cancelled during its emulated handshake never reaches the edge, so false alarms on new connections look cheaper than they are.
That favours the designs that [lost](failover.md), so it does not change the choice.

## Links

A token bucket in the edge would have tested our imitation of a link. The kernel's HTB is there, so each edge's address gets a
class on the private namespace's loopback, with Linux's usual queue under it. Sockets then fill and drain as real ones do, and
heartbeats share the queue with video. Loopback's MTU is lowered to 1,500 bytes, or TCP's first window would hold a whole segment.

## Several matches

Each further match is a whole rehearsal of its own, with its own publisher, checker and totals, in the same worker processes. We
chose that over unchecked background load because the faults that it is for, such as one match's bytes or impressions showing in
another, are seen only by checking every answer.
