# Keeping the queue for a full network in the edge

## The problem

Six HTTPS edges behind one queue collapsed. A segment fits in TCP's first flight, so every connection's own window let it go at once, and a
burst of thousands overflowed the queue. Heartbeats, leases and handshakes were lost with the video. Players then hedged on new connections,
which cost more than the segments. The window of [thin-links](thin-links.md) saw none of it, as it held only bodies of 16 KiB or more.

On VMs of 4 vCPUs, with a real round trip of 30 ms, cd23e78 gave:

| Scenario | Late segments | |
|---|---|---|
| `full-network.toml` | 364,000 | 8,982 admitted where 4,315 fit |
| `squeeze.toml` | 215,859 | 45% goodput, 146,675 connections |
| `load/short-queue.toml` | 78,690 | |
| `load/surge-with-nodes.toml` | 32,857 | |

## The choice

One window covers every response of a server. It holds nothing: while it is shut, responses stay in the delivery queue, where they can still be
reordered or made plain. About 64 responses a window are probed with `TCP_INFO`, since probing all would cost a tenth of the writes.
Each probe moves the window in proportion to the bytes that it stands for. Delay moves it towards a target queue. Loss cuts it to what was
delivered. `src/congestion/link_model.h` has the rules.

## What was tried

Each variant ran first in `tests/congestion/simulated_link.h`, which takes seconds, and then on VMs.

| Variant | Result | Why |
|---|---|---|
| A window and a separate pace, both changed once a round trip | Surge 13,800 late. Squeeze with the nodes' traffic 264,000. | Each cut fed the other down to the floor. The baseline delay also crept up under load. |
| One window, moved by each probe, with a target that grows with the edge's own need | Squeeze 48,486 late at 89% goodput, on 15,500 connections | **Kept.** Edges that share a link finish their bursts together. |
| On loss, cut by the lag; or never go under the delivery rate | 20 to 60% dropped behind a queue of 5 ms | News of a loss takes five round trips, so one overflow was punished many times, or not at all. |
| On loss, cut to what was delivered, and then grow by 1.5% a round trip | 3 to 5% dropped | **Kept.** Repeating that cut changes nothing. |
| A target in proportion to the round trip | One edge had 1,585 viewers and the others 350. Up to 25,000 late. | Whoever's viewers were farther took the link. |
| Remembering for 60 s that a link drops packets | Bursts on a virtual network stayed slow | That network drops a packet now and then at any speed. Caution now follows the share lost among the last thousand probes. |
| Forgetting the delay whenever nothing is in flight | The queue overflowed | Other edges' bursts were still in it. |
| A probe every so many bytes | Wrong loss rates | The probes fell in step with the clients. The gaps now vary. |

Three faults were found by others' rigs, and not by the scenarios:

- With the shaper on the edge's own host, TCP keeps a dropped packet and counts no retransmission. The window saw nothing, and the network
  collapsed as before. Bytes that the socket could not send now count as lost.
- With segments of 22 KB, a 204 waited its turn behind whole segments, and the simplest player took that for silence. Answers with no body now pass.
- A response of one packet is acknowledged up to 80 ms late, by the receiver's choice. That is allowed for. An allowance of 200 ms gained nothing.

## Wrong guesses

- That delay alone would do. A queue of 4 or 5 ms overflows before any delay shows.
- That the window would make a virtual network faster. At a quarter of the final, its median wait was about 230 ms with the window and 155 without,
  and the slowest 1% about 800 against 650. It trades that for not losing a burst.

## What it does not do

- **The first burst is not paced.** The window starts wide open, so that a clear network pays nothing. If a link shrinks at a stroke from far
  more than enough to 120% of the need, the first edge to write fills the queue and the others lose their burst. In the simulator 13 to 17% of the next 30 s
  was late, without a collapse.
- For the same reason the headline behind 1 Gbit/s with 4 ms of queue is 220 to 270 ms, where `burst_mbit_s` gives 56 to 77. One lost packet costs TCP's
  200 ms, and the window must lose some to find the limit.
- It yields to long downloads in the same queue. Nobody is late, but joins are refused: about 1,650 of 2,000 got in.
