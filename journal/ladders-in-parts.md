# A ladder in parts, with the overlay in the picture

**Problem.** Parts worked for one track that was published by number, with the metadata compositor. A broadcaster's feed has
none of those: it comes through `touchline ingest`, as a ladder under `hls/`, with bands. In stock hls.js it played
8.8 s behind the camera, and the goal was 2.5 s.

## How five tracks share a part

| Option | Outcome |
|---|---|
| Each track uploads its own parts, staged like its segments | Rejected on paper. Five tracks of five parts are 25 writes of the head a segment, and every rule for a late track would be needed again for each part. |
| The same, with one origin gathering them in memory | Rejected on paper. The uploads of one encoder reach different origins. |
| `touchline ingest` publishes by number | Rejected on paper. Standby, own times and the operator's delay all live with the uploads under `hls/`. |
| **One multiplexed stream** | Chosen. Five writes a segment for any ladder, which is what five tracks of whole segments cost. |

ffmpeg's plain MP4 muxer already makes the multiplex, and cuts the sound where it cuts the picture. To everything between the
origin's door and the edge's compositor it is one base in parts, so sealing, shipping, joining, repair and backups did not change.
The edge takes a track out with the code that splices bands. The price is that 8 MiB now bounds the whole ladder.

ffmpeg's DASH muxer sends each track by itself, so its chunks become parts only if there is one track.

## Parts among the encoders' runs

A first part is staged as if it were a short segment. If that makes it due at once, it is sealed as open, and closing extends its
span. If not, nothing is written, and the whole segment is staged later in the usual way. So standby, restart and takeover needed no
case for parts. A run knows such a segment by the hash of its first part. With the hash of the whole, the late rest of a segment that
had closed short would have looked like a second encoder, and ingest would have stood by for itself.

Each segment goes to two origins, and both try each write, so etcd sees up to ten attempts for those five writes.

## Bands and verification

Only a picture with intra slices can carry bands, so later parts are spliced with skip slices alone, and are the same for every
viewer. Two things followed. The last part's receipt could name a sponsor that the picture never showed, so the edge now remembers
the first part's. And a 3 s lease at the first part, with 1.6 s of parts to follow, would have broken the second promise by 0.6 s.
The first part was made to need a lease with that much left, until [later parts could redraw the bands](bugs/bands-wait-for-a-long-segment.md).

Verifying each part from its segment's start would, by arithmetic, cost three times as much and be slowest at the last part. The
upload keeps its decoders instead. They run on one thread each, since every frame thread holds back a picture. With B-frames a decoder
holds some back anyway, and such a stream is verified from the start.

## What the players found

hls.js played at 2.1 s on the first try, and then stalled at changes of rung. I blamed the busy host, until it did the same on
quiet cores while every response took 10 ms.

| Finding | What was done |
|---|---|
| hls.js aligns two renditions by the date of the *middle* segment of one and the *first* of the other. Own times step by half a second when ingest's clock settles, so it looked for its place in the wrong segment, and lost up to 3 s of video. | Dates no longer follow own times at once. |
| My first mend let dates catch up by 2 ms a segment. Shaka then showed only each segment's first part. It resets its decoder for a part that is 1 ms from where the playlist puts it. | Dates keep to the media exactly, and each track's parts have their own durations, in microseconds. |
| Every part of sound was marked independent, which is true. hls.js began a new commentary in mid-segment, waited for the parts that it had skipped, and stalled for 4.5 s (4 players of 5). | Only the first is marked. Then 0 of 10 stalled. |
| hls.js's gradual change of commentary reloads one segment in a loop, and reported `fragParsingError` for parts that it had just parsed (2 players of 5). | With `flushImmediate`, 0 of 5. Documented. |
| That was only half of it. With seven parts, 2 runs of 3 still had the 4.5 s stall. AAC's edit list put the sound 21 ms before its place in the playlist, so hls.js kept looking in the segment that it had finished. | The multiplex has no edit list. With every part marked independent again to provoke it, 0 players of 4 stalled, and so did none of 14 ordinary runs. |
| video.js holds back too little, and discards its buffer at each change. | Nothing. It is the main reason why parts are not the default. |

Every run of hls.js with changes, on the quiet machine, in seconds behind the camera:

| Parts | Before the mends to sound | With the edit list still there | At the end |
|---|---|---|---|
| 5 of a 2 s segment | 2.24, 2.29, 2.33 | 2.33, 2.26, 2.31, 2.72, 2.35, 2.43 | 2.43 |
| 7 of a 2 s segment | 3.81 | 1.91 and 2.18 until a stall, 2.09, 2.05 | 1.93, 1.96, 2.03, 1.99, 1.87, 2.16 |
| 3 of a 1 s segment | | | 2.47, 2.15, 2.20, 2.32, 2.49, 3.75, 2.38 |

I did not find why two runs began 1.5 s further back than the rest, and stayed there. Neither stalled afterwards.

On e98d809, `scenarios/parts.toml` had no violation and exact totals with stand-in bytes (seed 9101), and with a three-rung ladder,
two commentaries and pixels (seed 9102). In each, one segment closed short.

## The encoder's share

x264's look-ahead and the source decoder's frame threads each hold back about half a second, by their documented defaults. In parts,
ingest turns off the first and limits the second to three. At 3 Mbit/s and 720p that cost 0.36 dB on `testsrc2` and 0.02 dB on
`mandelbrot`. Two frame threads stay, because the base contract needs them.
