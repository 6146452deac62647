# A response that a full link held up showed choices that were over 4 s old

Open for native players, which a reset harms more than the old choices do.

**Found by** the independent check, which a model wrote. It saw this in 4 of 16 squeezes. Its rule was then eased to judge an answer's first byte.

**How it showed.** The edge wrote a segment under a valid lease. TCP took 4 to 9 s to get it through the queue, and the viewer had meanwhile
changed its choices.

**Cause.** A lease was checked when a response was written, and the kernel went on repeating that response for up to a minute.

**The first fix** reset the connection, which discards what the kernel holds, if a response was unacknowledged 3.9 s after the start of the last lease that held its
version. It had two bugs, which a delivery tester, a model, found on real processes.
- A displaced viewer's slot is released during a long download, and its lease with it. So after a failover six viewers on slow lines were reset 23 times, with no change at all.
- ffmpeg and Chromium's own player took the short body for a whole one, and stopped for good.

**The second** reset only requests with `wait`, and only once the edge knew of a change. That took not knowing for "no", and left out every stock player.

**Fix.** A response lasts while the replicas go on confirming its version, and at least for its segment's length. A download that has outlived its slot reads the session from the
replicas itself, which was the real want behind the 23 resets. The server asks the kernel first, so a response that has arrived causes no read. Every client is
reset, except the players that the trials below showed to be harmed (`player_quirks`).

Two more ways round the expiry were closed by [following each response by its own offsets](../exchanges.md): a second request on the connection replaced the first one's expiry, and a
client that had finished sending had its socket closed, with the response still in the kernel.

On real processes, each client had a line of its own on which a segment of 136 KB took 10 s, and changed its choice at another edge after about 1 s:

| Client | 0.5.0 | Now |
|---|---|---|
| With `wait` | Cut at 5.2 s | Cut at 5.2 s |
| Without | Whole, with old choices, at 10.4 s | Cut at 5.2 s |
| Either, at an edge that is cut off from every node | Whole, with old choices, at 10.4 s | Cut at 5.2 s |
| No change, with or without a slot | Whole | Whole |
| No change, at that cut-off edge | Whole | Cut at 5.2 s, since the edge cannot tell |

Those times include 1.1 s in the line's queue.

**What a reset does to players.** A stand-in server held one segment of a live stream for 3 s, and then reset it. Each cell is one run.

| Reset | Before any byte | After the head | In the middle of the body |
|---|---|---|---|
| hls.js, Shaka and video.js in Chromium | Ask again | Ask again | Ask again |
| GStreamer 1.22, both demuxers | Ask again | Ask again | Stop for good |
| Chromium's own `<video>` | Asks again | Stops for good | Stops for good |
| VLC 3.0 | Asks again | Does not ask again | Does not ask again |
| ffmpeg 5.1 and mpv 0.35 | Skip the segment | Skip the segment | Stop for good |

In an earlier trial ffmpeg did ask again before any byte. The old GStreamer demuxer and Chromium resume half a body with `Range`, and a segment with other choices does not fit
what they have. Android's and Apple's players were not run, and are treated as GStreamer is. By its source, Android's also resumes at an offset.

**A wrong guess.** The first column suggested that every native player could be reset until its first byte had arrived. On a real cluster, with each segment's first packet
dropped for 11.5 s, they all did play on. But a path that has lost everything for seconds may well lose the reset, which TCP sends only once. With resets dropped too:

| Longest still picture | Never reset | Reset before the first byte |
|---|---|---|
| GStreamer | 9.5 to 12.3 s | 8.7 to 14.1 s |
| Chromium's own | 11.2 s | 43 s |
| VLC | 8.2 s | To the end, 44 s |
| ffplay | 12.3 s | To the end, 50 s |

The three players in script stood still for 7 s at most. So only those with a time-out of their own are reset. Before resetting a native player, the server waits until TCP's last copy of the first
packet should have been acknowledged, or that could arrive ahead of the reset.

hls.js in WebKitGTK seemed to stop for good at a reset. Its log said why: with only a loopback, that browser calls itself offline, and hls.js then waits to be online. Told that it was, it played on.

**What remains** is in [the guarantees](../../docs/guarantees.md#segments-that-are-held-up).

**Options, from reading.**

| Variant | Why not |
|---|---|
| `TCP_USER_TIMEOUT` of 1 s | It ends slow downloads of right answers, and does not end one that keeps moving. |
| Reset as soon as the change is known | Most downloads would have ended in time. |
| Reset a client that is slow to read, too | ffmpeg reads a segment as it plays it, and does not ask again. Such a client is spared. |
| Reset only clients that are known to survive it | The promise would not be the default. The price is that [an unknown native player](renamed-players-were-not-recognised.md) is reset in mid-body. |
| Keep a lease for as long as a response is followed | Every viewer who had moved would hold a second one until its old connection was looked at. |
| Confirm a change only once the old responses have arrived | The viewer sees the same picture, and hears of the change later. Another edge could not know when to confirm. |
| Keep the bytes back until the socket can send them | A segment of 4 KB is all in flight at once, and a large one's sample sizes have left with its first bytes. |

**Streamed bodies do not close it.** They were the last idea left: write a native player's segment piece by piece, each under a lease of its own, as the socket drains.
That was ruled out by reasoning, and not run. The choices are in a segment's first piece, in its boxes and in the bands of its key frame. That piece is written under a good
lease, and the link holds it up afterwards. From then on TCP can only deliver those same bytes, or reset the connection. So the player still gets old choices late, and
the only gain would be a redraw later in that segment, for matches in parts. Ending the body early is no better than a reset, since the old bytes come first.
Withdrawing one response needs a transport that can drop bytes that it has sent, such as QUIC's `RESET_STREAM`, which none of these players uses for HLS.

**Nor does a player that asks again.** In DASH, ffmpeg now [asks again after a failed request](ffmpeg-lost-count-in-a-fault.md), so a reset before the first byte would cost it nothing if it arrived. But it arrives only over a link that is not the one at fault, and ffmpeg has no time-out of its own.

**Bytes that have left the host** cannot be withdrawn by any server. For a segment to be safe, its delay on the way would have to be bounded, and neither a router's queue nor a frozen process gives a bound. Only the receiver can refuse it, as the player module does by its version.

**Cost.** A download that is already slower than its video can be cut short if its viewer has just changed choices, or its edge has lost its replicas.

**Tests.** `expiry.*` on real sockets, and `response_expiry.*`, which has the expected failure. The independent check's squeezes judge
`preferences.sent_stale` again, and three of three passed. It had shown in about one of four, so that alone proves little.
