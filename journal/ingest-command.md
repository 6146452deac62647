# `touchline ingest`

**Problem.** ffmpeg's own uploads go to one URL, check no certificate and never retry. The right command line also depends on
the source (its size, rate and audio streams) and on the match (bands need a base made to a contract).

## What reads the source

| Option | Outcome |
|---|---|
| ffprobe, then ffmpeg | Opens the input twice. An SRT or RTMP caller is hung up on after the first. Rejected on paper. |
| FFmpeg's libraries in `touchline-tools` | Over a hundred shared libraries at every start, and a crash in a decoder loses the upload queue. Rejected on paper. |
| One ffmpeg copies packets to NUT, a second encodes | NUT has no tag for some codecs and loses rotation. Rejected on paper. |
| One ffmpeg decodes to raw NUT, a second encodes | Built first. It works for clean sources, and failed in the ways below. |
| **FFmpeg's libraries in a child process of our own** | Chosen. |

| With two ffmpegs | Cause |
|---|---|
| A live source over HTTP was dated 5 s ahead | `-re` was chosen by the URL's scheme, and paces reading, so the probing backlog was never worked off. |
| Timestamps that restart lost video, and sound did not return after 13 s | ffmpeg 5.1 mends jumps only in MPEG-TS, with one offset for all streams that any of them can move. |
| A late or missing commentary held back the picture | No filter makes silence by the picture's clock, and a graph waits for all its inputs. |
| Captions, the colour matrix and a change of shape were lost | Raw NUT carries none of them. |

No option reaches any of these, so `touchline-transcoder` owns the timeline and leaves codecs, filters and containers to the libraries. It costs
about 2,000 lines. A 12 s clip of 1080i with two commentaries took 26.4 to 28.2 s of CPU, against 28.2 to 29.7 s
before (three runs each, alternately, on a busy machine). `--input-option` now takes the libraries' options and four of the command line's.

Converting standard definition in each rung's scaler goes through RGB. With that, the default AAC search and a 25 fps pattern, a
360-line ladder took 78% of a core. It is converted once, before the split. That filter, `colormatrix`, corrupts the heap at odd
sizes, so they are made even first.

What the tests with faulty sources then showed of my own code:

- The MPEG-TS demuxer gives the last two frames before a loss only when video resumes. They pulled the timeline back over 14 s that
  sound had filled, and the hole was then closed a second time.
- It also gives every frame two frames after it came, so with `--delay-ms 0` own times were 80 ms ahead. The clock allows for that.
- After a restart, sound comes before the picture that reveals the jump. Writing it discarded all later samples, which the encoder had yet to take.

### Another codec on the same PID

A live source that restarted with AC-3 for AAC was silent for good, and one with another video codec froze. FFmpeg 5.1 keeps a PID's first codec.

| Option | Outcome, by reasoning |
|---|---|
| Start a new demuxer when a track stops decoding | The wrong parser may give no packets at all, which looks like a dropout. Each dropout would then damage the picture. |
| Start one when the programme map's version changes | A restarted encoder sends version 0 again. |
| **Read the maps on their way to the demuxer, and end its input at one that changes a stream type** | Chosen. The old demuxer gives all that it holds, and the test loses no frame. |

A map that spans several packets is not read, and nor are those of a file.

## Own times

The origin dates a segment from its arrival, and cannot see how long decoding and encoding took. Goals would show that much early.
A thread that does nothing but read therefore notes each packet's arrival, and the packet that came soonest fixes the timeline.

Stating the difference in `Touchline-Delay` needed no change at the origin, but counts a slow encoder twice: the origin keeps its
anchor while the delay grows. So segments carry `Touchline-Captured`, and the origin takes the earlier of that and its own figure.
`Touchline-Time` was not reused, since it was ignored under `hls/` and an encoder may be sending a constant one.

**My first version was 2.5 s late** in the first segments, which the test with numbered frames caught. I had assumed that packets are
read as they arrive. ffmpeg probes MPEG-TS for 5 s first, and the first segments were dated while that backlog was still being read.
`-fflags nobuffer` would remove the backlog by dropping those 5 s. Now the reader empties it at once, and encoding starts when two
seconds in a row have come at their own pace. The same start tells a live stream from a recording on HTTP or a pipe: only a
recording can be read a minute ahead.

After a gap the least offset is too low for good. It rises only by a step that was seen between two frames, and only once the offset has held
within 25 ms for 4 s. Congestion builds up without a step, and a stall drains, so neither passes.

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
- **A new size after a change of shape.** It needs a new init and a discontinuity in every rung, so the new shape is fitted into the old frame.
