# Links between nodes

A host must run 1,000 nodes with some 60 links each, a burst moves 16 MB a machine, and a link has to work again
within about a second of a partition healing. `experiments/mesh_link` measures the first two. Its figures here come
from a 32-vCPU Zen 5 VM that was busy with other work, so they are rough.

## TLS with a pre-shared key

Every node has the cluster key, so certificates would add an authority to run and a signature to each handshake, and
prove nothing more. TLS 1.3 with that key and an ephemeral exchange needs neither. We did not build the other.

## The start of 1,000 nodes collapsed

The first start of 40 sites of 25 had not finished after 180 s. The logs had 312,000 callers dropped for saying no hello
in time, against 42,000 peers reached. There were three causes.

| Cause | Fix |
|---|---|
| A link cost 8.7 ms of CPU. We had assumed X25519, but the host's OpenSSL settings preferred P-384. | The protocol names X25519: 0.53 ms, and 14.7 KB for each end of an idle link instead of 18.6. HTTPS still follows the host's settings. |
| A handshake was given up after 4 s and started again at once, so a busy peer got more work the busier it was. | Once TCP has connected, the attempt is kept for 30 s. The peer counts as unreachable meanwhile, and keep-alive probes tell a partition from a slow process. |
| A refused connection still paid for a key share. | The handshake starts only once TCP has connected. |

## A burst of small composites

16 MiB in messages of 5 KB took 45 to 62 ms, against 11 to 25 ms in messages of 500 KB (first bursts apart). The small
ones were all queued before any was encrypted, so the receiver sat idle. Sending each 128 KiB as it fills brought them
to 15 to 31 ms. A later run, with the host's load at 350, took 43 to 68 ms again.

## Partitions

TCP doubles its wait after each loss, so after a long cut a link can stay dead for as long again. We give the kernel
1.5 s to get bytes acknowledged, then dial afresh every 700 ms. In the test, which drops packets with a socket filter,
the link was back about 0.4 s after the listener could hear again. The price is that a peer that does not read for
1.5 s with its buffers full loses its connection and what was queued on it.

When both ends dial at once, no message is written until both hellos have passed, so the connection that loses
takes nothing with it. Twelve nodes that all dial each other in the same turn lose no message and see no failure.

## Backpressure

A message to a peer whose queue was full used to be dropped with a log line, and its sender never knew: composites
vanished that way. A heartbeat also waited behind up to 16 MiB of other small messages, and was dropped with them.

| Option | Why, or why not |
|---|---|
| A third connection for heartbeats and leases | Half as many links again at 1,000 nodes, and a change of wire format. Not built. |
| Credits from the receiver | TCP's window already says the same, and it would change the format too. Not built. |
| **A queue for each channel in front of the connection** | No change on the wire. It costs one more copy, and only while the connection is backlogged. |

The connection takes frames only while it holds under 192 KiB, and the kernel is held to the same on the control lane, so that
is all that an urgent message cannot overtake. In the test a heartbeat sent behind 25 MiB arrives among the first hundred of 400
messages. The limit counts only what would go before a message, so a full queue of low priority refuses no lease.

The base fetcher and the blob store each had a retry loop of their own, with time-outs that ignored size: an 8 MiB base on a
slow link was requested three times over, and then given up. `rpc::call` is the one loop that is left for both. Neither knows the
size of what it asks for, so each guesses that of the last blob it saw.

## The limits in 0.4.0

A pair of nodes has at most two [TLS connections](../docs/security.md#what-each-host-holds), one for small messages and one for bulk, opened when first needed.
Up to 96 KiB of composites or video shares the first. When one is backlogged, heartbeats, seals and leases overtake other small messages, and base segments overtake composites
and repairs.

| Limit | Value | Beyond it |
|---|---|---|
| One message | 16 MiB | Refused |
| Queued ahead of a message to one peer | 16 MiB of small messages, 64 MiB of bulk | Refused, and the sender is told. From a quarter of that the link is congested, and senders wait or choose another peer. |
| A message's wait for a connection | 2 s | Dropped |
| Connecting | 700 ms | Dialled again at once |
| The handshake | 30 s, while the peer's kernel answers | Dialled again; the peer counts as unreachable after 2.7 s |
| A refused or broken connection | | Dialled again after 25 ms to 1 s, for up to 60 s after its last use |
| Bytes that the peer's kernel does not take | 1.5 s | The connection is dropped and dialled again |
| An idle connection | 60 s | Closed |
| Callers that have not shown the key | 1,024 at once, 30 s each | The oldest is dropped |

Lost and refused messages are counted in `touchline_mesh_dropped_total`, and callers without the key in `touchline_mesh_refused_total`.

| An edge is linked to | For |
|---|---|
| Its site peers | Composites, the feed, gossip and joins. Small composites share the connection with the rest. |
| The other replicas of the shards that it keeps or serves | Rounds, repairs and keepalives |
| A few *coordinators* | Members' records. An edge hands the whole call to one replica of that shard, through a *gateway* in its own site. |
| The origins and a neighbouring site, if it is a relay | The feed |

A connection delivers what it is given, or breaks. So a request is sent again only after a loss on its link, or to a peer that says
nothing while it cannot help, and never while the link is backlogged (`rpc/peer_call.h`). Repeats are at most a fifth of the calls that
are open to that peer, or three (`rpc/retry.h`).

Session store messages to one peer leave at least 10 ms apart, and share packets. A receipt that is posted to `/acks` rides in a round of
the machine that serves its viewer, and waits for that 1 ms for each viewer there, up to 400 ms.
