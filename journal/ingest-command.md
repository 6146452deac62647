# `touchline ingest`

**Problem.** ffmpeg's own uploads go to one URL, check no certificate and never retry. The right command line also depends on
the source (its size, rate and audio streams) and on the match (bands need a base made to a contract).

## Knowing the source before encoding it

| Option | Outcome |
|---|---|
| ffprobe, then ffmpeg | Opens the input twice. An SRT or RTMP caller is hung up on after the first. Rejected on paper. |
| libavformat in the program | One process, but over a hundred shared libraries at every start, and a crash in a decoder is ours. Rejected on paper. |
| One ffmpeg copies packets to NUT, a second encodes | NUT has no tag for some codecs and loses rotation. Rejected on paper. |
| **One ffmpeg decodes to raw NUT, a second encodes** | Chosen. The first 32 KiB are peeked at and given to ffprobe. The frames then go from one to the other, not through us. |

The price is that raw NUT loses the colour matrix, so the size decides it. Converting standard definition in each rung's
scaler goes through RGB. With that, ffmpeg's default AAC search and a 25 fps pattern, the encoder of a 360-line ladder took 78% of a
core. It now converts once, before the split. That filter, `colormatrix`, corrupts ffmpeg's heap at odd sizes, so the decoder makes them even.

The encoder writes into a temporary folder, watched with inotify. That gives the files in the order in which they were finished,
with no port to guard. They are sent one at a time, so a backlog drains evenly over the tracks.

## Own times

The origin dates a segment from its arrival, and cannot see how long decoding and encoding took. Goals would show that much early.
The decoder therefore also lists each packet as it reads it, and the packet that came soonest fixes the timeline.

Stating the difference in `Touchline-Delay` needed no change at the origin, but counts a slow encoder twice: the origin keeps its
anchor while the delay grows. So segments carry `Touchline-Captured`, and the origin takes the earlier of that and its own figure.
`Touchline-Time` was not reused, since it was ignored under `hls/` and an encoder may be sending a constant one.

**My first version was 2.5 s late** in the first segments, which the test with numbered frames caught. I had assumed that packets are
read as they arrive. ffmpeg probes MPEG-TS for 5 s first, and the first segments were dated while that backlog was still being read.
Now the clock assumes the longest backlog until a second of media takes a second to arrive, and the origin applies the newest
segment's figure to those that it still holds. `-fflags nobuffer` would remove the backlog by dropping those 5 s.

The delay before the ingest host stays unknown. The default of 1 s for live inputs is a guess that errs towards late goals.

## What four stock players found

| Finding | What was done |
|---|---|
| Sound can reach the origin before any picture, and a pixels match refused it. | It is judged when it is due. |
| Shaka ignores `DEFAULT=YES`, and gave a Spanish viewer English. | The viewer's commentary is listed first. |
| Shaka delivered 0 metadata events without `dispatchAllEmsgBoxes`, and 34 to 36 with it. | Documented. |
| A last segment of two frames was sealed before the other rungs' came, so they borrowed the top rung's. | The tolerance is at most half of the segment. |
| video.js on a commentary other than the default: when its site dies it discards its buffer, returns to the default and stalls for 3 s (2 runs of 6). | Its error handler does that, whatever the playlist says. Documented, and the test has it on its default by then. |
| video.js discards its buffer when rungs are enabled. A site killed at that moment left it nothing to play. | The test waits for a buffer before it kills the site. |
| With the site frozen and not killed, hls.js stalled for 4 s and Shaka for 11 s (one run). | Documented. |

At 25 frames a second the test could not keep up on two busy cores, so its source has 10. It then passed six runs of six at once, one of
them confined to two cores.

## Not built

- **A ladder for the built-in match.** A 720p25 ladder with two commentaries took 0.6 of a core in `touchline ingest` alone, before the
  origin decodes each rung to verify it. That is too much beside a whole cluster on two cores.
- **Silence for an audio stream that stops.** ffmpeg 5.1 has no filter that the picture's clock can drive.
