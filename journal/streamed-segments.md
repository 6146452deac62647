# A segment is streamed as its parts are made

**The problem.** Every viewer wants the newest segment at the same moment. At 1.5 MB each, one core keeps 350 to 400 of them within 300 ms, and is idle for
most of the period. [Parts](parts.md) spread the encoder's work, but our own players still took each segment whole, since their failover and receipts go by segments.

## Choices

| Option | Why not, or why |
|---|---|
| Our players fetch `?part=i` | Five requests a segment, each with a token, a `wait`, a round trip and a hedge of its own. The last part's request can still be on its way when the part comes. |
| One response with one variant, broken off at a change | The simplest promise, but a player that shows parts as they come would lose them, and a reset looks like a failure. |
| One response that repeats the first part's choices | A lease of 3 s and 1.6 s of parts break the second promise. |
| **One response, in which each part is a held request of its own** | Chosen. Leases, redraws, blackouts, the queue and the send window needed no second path. |

Once the head has gone, an adapter stands in for the connection. Whatever would have refused or redirected a part resets the body, and the player asks its next URL for the whole
number. It could resume at a part, but that segment could then earn no receipt, and the parts so far are no more than a whole segment would have been.

**The receipt is last,** so a stream that is cut off holds none, and one that ends early needs [no guess](bugs/receipts-part-is-a-guess.md). Each part's box gives its length,
because stand-in bytes are not boxes, and an encoder's own `emsg` could imitate ours.

**Silence.** Parts come 400 ms apart, which is longer than the stall after which a player hedges. A header that states the gap was the first plan, but an encoder can stall for 30 s.
So `wait` keeps its meaning: the edge may be silent until it ends, and then sends an empty box in place of each 204. The gaps grow as a poller's `wait` does. At a fixed 200 ms, a stalled encoder
would cost five writes a viewer each second.

**Who asks.** The player does, when its last segment was 64 KiB or more. At about 20 µs a write and 0.5 µs a KB, a write costs as much as some 40 KB of bytes, so a 4 KB segment in five writes would cost nearly five times as much.
An edge that decided by itself would have made `stream=1` mean two things.

**Later parts are joined on the loop.** They only repeat the bands, so they need no compositing thread, and [are never plain](bugs/busy-host-lost-receipts-in-parts.md). All bands are drawn with
the first part, 1.6 s before the segment closes. That is the only way found to draw them before the base comes: the clock and the figures in them are not known until the seal is.

## What went wrong

- A request for a part that had not come took its age from the part before. So in an encoder's stall the edge counted its viewers as left behind, and called itself slow.
- The rehearsal called every segment with a change in it wrong, 104 of 46,000. A part that redraws its bands rewrites the base's slice headers, and the judge hashed those. It now falls back on the slices' data.

## Measured

A scenario of 3,000 viewers on ten edges of one thread, with a ladder up to 1080p and bands, half of them stock players, had a goal and then lost a site. The nodes and the viewers shared 12 vCPUs of an
AMD EPYC, on a host whose other cores were busy. No run had a violation, or a late or plain segment.

| Seed | Published | Headline | Slowest 1% from the upload | Slowest displaced viewer | Servers' CPU |
|---|---|---|---|---|---|
| 7301 | Whole | 554 ms | 887 ms | 1,030 ms | 238 s |
| 7301 | In five parts, streamed | 155 ms | 309 ms | 1,596 ms | 270 s |
| 7302 | The same, with later parts joined on the loop and [larger writes](send-path.md) | 151 ms | 272 ms | 439 ms | 268 s |
| 7303 | Likewise | 142 ms | 286 ms | 413 ms | 267 s |

So parts cost the servers 13% more, origins included. In the second row the load controller of the time took loopback for full after the loss, and lowered 1,041 segments.

`scenarios/parts.toml`, with two rungs, pixels and 120 viewers (seed 991), has nine faults in mid-segment. It had 2,016 changes of choices, no violation and exact totals. The slowest displaced viewer waited 163 ms.

## One copy on the uplink

`ingest` at first sent each segment in parts to two origins, since a frozen one would otherwise close it short. That doubled the uplink that a venue needs.

| How to tell that an origin is silent | Why not, or why |
|---|---|
| TCP's acknowledgements | A frozen process's kernel goes on sending them. |
| A health check on a second connection | An origin that is cut off from the others stays healthy for a second, and the segment closes after 1.7 s. |
| Asking another origin what has been sealed | A twin that stands by has nothing sealed. |
| **102 after each part** | Chosen. It is sent only once etcd has answered. An older origin, or a proxy that drops it, gets two copies as before. |

The 500 ms count from when the origin's kernel had the whole part, so a thin uplink brings no copy. The copy starts from the first byte, so its first part is now enough to keep the segment open.

## Why parts are not `ingest`'s default

They win at the edge, and with `--whole-playlists` stock players see no difference. But they cost the servers 13% more, which stock players gain nothing from, and a whole ladder must fit in 8 MiB a segment.
A default would have to fall back on whole segments for a larger ladder, and edges would have to admit as many viewers in parts as whole. The second has not been shown.
