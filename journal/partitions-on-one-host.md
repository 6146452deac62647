# Real partitions between processes on one host

## The problem

`isolate` and `cut` have to lose packets silently, as a broken link does. A refused connection is a much easier
fault, since the other side learns of it at once. They must work for 1,000 nodes, must not slow the viewers'
path when nothing is cut, and must leave nothing behind if the rehearsal crashes.

## Options

| Option | Outcome |
|---|---|
| A switch inside the nodes that drops messages | Not built. It would test our imitation of a partition and not TCP's, and etcd has no such switch. |
| A namespace and a veth pair for each node | Not built. Linux's default neighbour tables fit about 32 namespaces that all talk, and every viewer's packet would cross a bridge. |
| nftables rules in the host's own namespace | Not built. Rules outlive a crashed run, two runs collide, and it needs root. |
| **One private namespace for the run, a loopback address for each machine, and nftables inside** | Chosen. The kernel removes it all with the last process, and a user namespace gives the same rights without root. |

Packets are dropped on arrival, not on the way out, so that the sender's TCP sees a loss and not a local error.
With no partition in force the filtering table has no chain.

## The wrong guess

Giving each machine an address seemed enough. It is for our own nodes, which connect from the address that they
listen on. etcd 3.4 has no such option, and on loopback its connections all come from 127.0.0.1. Raft's streams
are opened by the side that receives, so an "isolated" member would have gone on hearing its leader.

Marking etcd's packets by Unix group and dropping those would leave the answers on its connections flowing until
TCP's window closed. Translating the source instead (`meta skgid … snat to` the machine's address) makes every
later rule a plain matter of addresses. It needs connection tracking, so a `notrack` rule keeps everything that
does not touch an origin machine out of it.

A user namespace has one group only. Without root, therefore, edges are cut properly but etcd's own connections
are not, and the report says so under `condition`. Both cases were run.
`tests/faults/fault_injector_test.cpp` checks that isolating etcd's leader brings a new one, that a cut site answers
viewers with 503, and that an isolated one is silent.

## Rollback

A copy of a live database is not a state that the disk was ever in. Each node is frozen for its own copy, one at a
time, so a rollback gives exactly what a power cut and a restored snapshot would. The cost is a short pause of
every candidate node 20 s before the fault, as `site:busiest` is not known until then.
