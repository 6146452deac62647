# Fewer packets in the burst

## The problem

On the test VMs a tunnel in user space spends 25 to 45 µs on each packet, and drops what comes too fast. That limits [the final](the-final-over-a-network.md).
A viewer's segment cost about four packets, nearly all of them while other viewers were still waiting.

## Counting

`experiments/packet_counts/count_packets.py` sorts a capture by kind and by time within the period. The hosts were network namespaces on one bridge, with the tunnel's MTU of
60,000, and played `bench/many_hosts` over HTTPS. Each count is from one capture of 8 to 10 s, on a machine that was busy with other work. Captures in which it collapsed were thrown away:
they show 9 to 52 packets a segment, mostly handshakes.

Packets between edges and viewers, for each segment sent:

| | The response | The viewer's bare ACK | The request | The edge's bare ACK | In the burst | In all |
|---|---|---|---|---|---|---|
| The lean server | 1.00 | 0.08 | 1.06 | 1.02 | 3.1 | 3.3 |
| The product, with idle players | 1.00 | 0.25 | 1.18 | 1.05 | 2.9 | 3.7 |
| The product, with busy players | 1.00 | 1.08 | 1.10 | 1.00 | 3.6 | 4.3 |
| The lean server, with the pause | 1.00 | 1.02 | 1.01 | 1.01 | 2.0 | 4.1 |
| The product, with the pause | 1.00 | 1.09 | 1.08 | 1.00 | 2.1 | 4.3 |
| The lean server, streaming five segments a request | 1.00 | 1.07 | 0.26 | 0.22 | 2.1 | 2.7 |

"In all" adds playlists, posted receipts and their connections. A request carries the response's ACK only if it leaves within 40 ms. A rehearsal's players are slower than that in a large
burst, so they sent four packets already.

A site of 25 edges with 1,200 viewers each adds 0.73 between its nodes, of which 0.21 fall in the first 500 ms. Composites are 0.06, and bare ACKs 0.27.

## On VMs

`bench/many_hosts/peak.toml`: 3 sites of 25 edges on 18 VMs of 4 vCPUs, each serving 5,000 viewers and playing 5,000. Every run that was made is here, and the first four were made in this order.
Waits are the least and most of six samples at the peak. CPU is the median VM's, from inside. `experiments/packet_counts/rivals.patch` is the code that ran.

| | Median, ms | Slowest 1%, ms | Packets dropped in 20 s | CPU, % | Headline, ms | Late |
|---|---|---|---|---|---|---|
| Asking at once | 178 to 202 | 580 to 1,082 | 15,245 | 38.6 | 3,333 | 4,485 |
| **The pause** | 157 to 166 | 353 to 409 | 4,896 | 43.0 | 783 | 0 |
| Asking at once, another seed | 178 to 204 | 504 to 595 | 7,879 | 40.5 | 909 | 0 |
| **The pause,** that seed | 152 to 174 | 378 to 640 | 2,412 | 43.9 | 1,072 | 11 |
| The pause, and no composite sent between nodes | 138 to 159 | 420 to 859 | 2,711 | 45.5 | 3,078 | 11,321 |
| The lean server, asking at once | 251 to 260 | 535 to 572 | 2,856 | 26.0 | 568 | 89 |
| The lean server, streaming | 251 to 258 | 530 to 585 | 0 | 29.6 | 586 | 110 |

In both pairs the worst samples came as the joins ended, 4,500 a second, and not at the peak. The pause does nothing for those. In each of the product's runs some VM lost over a fifth of its CPU to its host.

## The rivals

### Asking later (kept)

An answer's `Touchline-Pause` gives each viewer its own time, 500 to 1,000 ms after the base came. The request and its ACK then leave the burst. On the VMs that took about a third off the usual slowest 1%,
and two thirds off the drops. It costs the host a tenth more CPU, between bursts.

The edge names the time, since a player does not know when the base came, how long segments are, or whether it is behind. There is no pause for a viewer who is behind, for segments in parts, or after a segment that
came more than a quarter of a period out of step, because the next may then follow at once. A segment that comes early with no warning waits at most until 1 s after the last. A rehearsal counts that as
the edge's delay. Stock players get no header, and the released ones ignore it.

| What it might hurt | Seen |
|---|---|
| The edge's CPU | On a quiet host, in three pairs, a viewer's burst fell from 41 to 43 µs to 36 to 38. Its whole period rose from 92 to 94 µs to 113 to 114, since each request woke the loop. Reading them together every 10 ms brought that to 99 to 103. |
| A network that is not the limit | 60,000 viewers on loopback: 262 to 282 ms without, and 267 to 278 with. |
| Failover | In the simulator, with a site going silent at nine times in the period, the longest wait was the same within 5 ms. |
| Receipts | The round follows the requests, to about 1,100 ms, and each receipt is still confirmed in the next answer. |
| A link that suddenly shrinks to 104 to 116% of the need | **Worse at first.** In the simulator 11 and 16 of 96 runs had late segments, against 4 and 3. They had up to 206, against 41. |

In those runs one edge loses its first flight, and its send window is cut to a third of the others'. With the pause the edges send 5% more in the first 200 ms of the squeeze, and I did not find why.
I guessed that rounds used to fill the queue at the end of a burst, and so kept windows from growing there. But the second figure of each pair is with the rounds outside the queue. Giving no pause while bursts take over
half a period did not help either. That was with the window of 7ec8582. With that of 3331462, and the rounds outside the queue, none of 96 runs had a late segment, with the pause or without.

In the browser only the next segment's request waits. The playlist is still read at once, since the picture depends on it.

### A streamed response (not kept)

The lean server sent five responses for one request, which carried the receipts. That leaves the same two packets in the burst as the pause, and saves 1.4 outside it. On the VMs it ended the drops, and the waits did not move.
That says less than it seems to: the control's median is worse than the product's, so its own pacing or compositing, and not packets, must be its limit. The lean server with the pause was not run there.

So by the counts a stream could save CPU between bursts and nothing within them, for a second way to fail over, move viewers and confirm receipts.

### ACKs that ride on data

| | Verdict |
|---|---|
| The edge's ACK of a request rides on the response | Impossible. Linux holds an ACK for at most 200 ms, and the viewer would repeat its request soon after. |
| The ClientHello's ACK rides on the ServerHello, by `TCP_QUICKACK` off on the listener | **Kept.** 7.0 packets up to a connection's first request, where there were 8.0. A join makes 2.7 connections. |
| The viewer's ACKs in a handshake ride too | Not built. It would change the rehearsal's player and no browser, so it would only flatter the figures. |
| The standby | Left alone. It is three or four packets in 45 s. |

### Between nodes

Requests for the next segment's composites are gathered for 500 ms. But any stock player's request for an old segment sent off all that had been gathered, and the pause spreads requests over more of those.
They now stay gathered (**kept**). At 25 edges of 360 viewers that took an edge's messages about composites from 85 a period to 54.

Rendering everything locally shows the most that sharing packets could gain: about 8 ms of the median, in a run whose tail was worse. So composites were left as they are.
Keepalives and heartbeats are even over the period, and the standby's alarm needs them so.

### Joins and header bytes (not built)

Opening the standby later would move a third of a join's packets, to a time as likely to be in a burst, and leave new viewers unwatched. A join must usually change connection,
since viewers are [placed by combination](placement-by-combination.md).

A response is 5,460 bytes, of which the pause's header is 39. That is one packet here, and four at an MTU of 1,500. Saving one would take 1,100 bytes, which is more than the whole head.
