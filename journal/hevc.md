# HEVC, HDR and 5.1 in one match

A final has HEVC in HDR for televisions and H.264 for the rest, with 5.1 beside stereo. Each of those used to cost the whole match a feature.

## Encryption

`cbcs` leaves each slice's header clear, and some players find the encrypted bytes by parsing that header themselves, so its length must be exact. HEVC's header depends on far more of
the parameter sets than H.264's: reference picture sets that are coded against each other, weights, and entry points. One reader (`media/hevc`) now serves encryption, bands and ads. It replaced a reader that only skipped to the transfer function.

- ffmpeg's `trace_headers` agrees on the length of every header in four kinds of stream, and ffmpeg decrypts each to the same packets. Those are tests.
- Shaka Packager 3.4.2 made the same `mdat` and `senc`, byte for byte, for three streams of 25 frames: weighted B frames, Main 10 in three slices, and no wavefronts.
- Long-term references, tiles and dependent slices are read by the standard alone. x265 makes none of them, so no stream has tried that code.

x265 3.5 hung in at least three runs of four on 160x96 grey video with `no-deblock` and a thread pool. That test's encoder now has no pool.

## A feature belongs to a track

**Bands.** Whether a track takes them is a pure function of its init, so origins and edges agree without a message. The cause travels in the seal, and such a track goes to the compositor of metadata.
Ordinary H.264 is still refused and does not go without: it is what most viewers watch, and a match whose every rendition quietly lacked its overlay would look healthy.
An H.264 base shows itself by its black slice. An HEVC base cannot, since the width of a slice's address depends on the picture's size, and a second slice would have to be rewritten. So its height tells it from other video.

**Ads.** A creative plays in the tracks that it was encoded for, as long as those include some picture and some sound. The trap is that picture and sound are separate requests:
a viewer whose rendition goes without still gets the ad's sound. That is why we went on to encode ads for HEVC, HDR and AC-3, which leaves going without to codecs such as AV1.

**Refusals.** ffmpeg ignores the answers to its uploads, so a 422 was seen only in an origin's log. The first of each kind is now written to the match, and the status shows it.

## Bands in HEVC

The splicer keeps all of its logic, and a `base_track` for each codec copies pictures and writes slices. The layout stays in macroblocks, so the painter and the marks did not change.

| Encoder for the cards | For | Against |
|---|---|---|
| x265, a row of blocks as a picture (chosen) | No codec of our own. The same options, derived from the base's SPS and PPS, serve cards, bases and ads. | GPL, so it is a module that only HEVC loads. It lacks tiles and custom scaling lists. |
| An intra encoder of our own (not built) | Any tools, and probably faster | A codec to maintain |

Encoders stay open, one for each width. Every row's parameter sets are read back and compared with the base's, so a tool that x265 quietly changes is a refusal and not a broken picture.

### Keeping the guard black

The play is exact only if the base's last line is exactly black. Three things broke that.

1. **ffmpeg 5.1's `pad` is not black in 10 bits.** Its chroma is 514, not 512, in every frame. I first blamed the quantiser, whose finest step is 2.5 in 10 bits. `fillborders` is exact.
2. **x265 goes up to QP 69 when starved,** where `addroi` no longer reaches 0. With `qpmax=51`, 1 bad frame in 900 became none, in 8 bits.
3. **Deblocking leaks a line of the play into the guard.** At `superfast`, x265 picks vectors by luma alone, so it carries chroma that is off by 1 downward, as far as line 31 in these runs.

| Tried against the third, in 10 bits | Lowest line of the guard that was not black |
|---|---|
| `superfast` | 31 |
| No early skip, or transform skip, or one merge candidate | 23, 31, 31 |
| `rd=3`, which weighs chroma, for 19% more processor time in one run | 11 |
| No deblocking, which costs the whole picture | None |

So the guard is 64 lines. I tried 32 in 8 bits, which had passed every short trial: 4 of 125 segments at 40 kbit/s were refused. If real play is ever refused with 64, `rd=3` is the next step.

## Ads

An ad is encoded with the host's tools and one reference, and each slice's header is written again under the host's parameter sets, as for H.264. A stream with open GOPs goes without,
since its first pictures after a break would refer to ones that were not sent. That is x265's default, so the cause names the option.
(E-)AC-3 takes the match's bit rate and `dialnorm`: ffmpeg's decoder ignores the latter, so no measurement of loudness would have shown a difference that a receiver plays.

## Slates

H.264's sign is drawn in raw samples, which x265's streams do not allow. Encoding a whole UHD picture on an edge would stall it, so the HEVC slate is written by hand, and is plain:
one coefficient darkens the first block, and every other block copies its neighbours.

## What was measured

These are single runs on a busy machine, with synthetic video.

| Bases | Segments | Result | Most added to one |
|---|---|---|---|
| 360p HLG at 40 and 300 kbit/s, and PQ at 1,000, 50 frames each | 375 | The play is exact, and libde265 gives the same samples as ffmpeg | 3.6 kB, 10 slices |
| 2160p HLG, 4 frames each | 4 | The same | 11 kB, in 30 slices with the base's |

Drawing and encoding a viewer's changed bands took about 13 ms of processor time at 360p, and 210 ms at 2160p. `every-screen.toml` kept every promise for 1,000 viewers through a lost site.
Not measured: 1,000 segments, a long run in 8 bits with the 64-line guard, real football, and the cost of `ingest` or of verification at 2160p50.
