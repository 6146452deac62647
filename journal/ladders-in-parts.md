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
The first part now needs a lease with that much left.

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
| video.js holds back too little, and discards its buffer at each change. | Nothing. It is the main reason why parts are not the default. |

Before the last two mends, four runs of hls.js on the quiet machine gave 2.24, 2.29 and 2.33 s, and 3.81 s with seven parts.

## The encoder's share

x264's look-ahead and the source decoder's frame threads each hold back about half a second, by their documented defaults. In parts,
ingest turns off the first and limits the second to three. At 3 Mbit/s and 720p that cost 0.36 dB on `testsrc2` and 0.02 dB on
`mandelbrot`. Two frame threads stay, because the base contract needs them.
