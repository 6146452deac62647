# Putting the overlay into the picture

A viewer on a stock player saw none of their overlay. Encoding each combination is out of reach: ffmpeg at `ultrafast`
takes 0.5 s of processor time for one 1080p25 segment, so a site's 4,800 would take 1,200 cores. An earlier experiment
had shown that separately encoded H.264 slices can be appended below a base, and that the play stays exact if 48 black
lines lie between. It stacked full-width bands, rewrote every slice header of the base, and checked motion vectors. This
entry is about where the product departs from that. Figures are from `make bench-pixels`, on a busy host.

## Side by side, not stacked

Stacked bands took 8 rows of macroblocks at 720p, with no room for a score line, and left the play 544 lines. Slices come
in raster order, so bands can stand side by side only if each row of each is a slice. Encoding each row as a picture 16
lines high gives such slices. Three columns need 5 rows, and leave the play 592 lines. The price is 28 slices in a 1080p
key frame, which no hardware decoder has been shown.

The 48 black lines stay. x264 will not take a vector range under 32 lines, which with the interpolation filter still
rounds up to three rows.

## Still bands remove most of the rewriting

The experiment changed each base slice's type, because "all slices of this picture are P" is false once a band is
updated in it. It also tracked which reference picture held the newest band. With one still band a segment neither is
needed. An intra picture gets intra bands and the others get one skip slice of their own type. Every reference in the
segment holds the same bands, so the default list will do, B-frames included. The base's slices are byte for byte the
encoder's, and everything after the key frame is one buffer for all viewers: about 30 buffers a segment, and not 151.

## Once in a site, or once on each machine

| Bands | One machine, ms | 25 machines, ms in all |
|---|---|---|
| First segment: every band is new | 154 | 2,600 |
| Later segments, radar with a title in each language | 84 | 1,520 |
| Later segments, radar with no title (chosen) | 54 | 1,010 |

The first column is the floor for encoding once in a site, before any transfer. It would save at most half a core in a
site of 25 machines. For that, every viewer would wait on up to five other machines, with the hedging and failover that
composites need. Each machine encodes its own: 40 ms a segment. Sharing between machines was not built.

What made that affordable is naming a band by its content, and splitting each column into a caption and figures.
Captions depend on the language and rarely change. Figures change every segment and hardly depend on the language. So 240
pairs of language and layer cost a few dozen new bands a segment.

Composites are not cached either. One takes about 5 µs to make and 3 kB to keep, so keeping them would make memory follow
combinations: 4,800 of them for six segments would be about 85 MB, against 9 MiB of bands.

## Verifying by decoding twice

Checking exported motion vectors takes one decode. But ffmpeg exports nothing finer than 8x8, so another encoder's 4x4
partitions would pass unseen, and in the experiment it flagged 13 clean segments of 960. A false refusal is a hole in a
live match. Decoding the base and a composite with noise tests the promise itself, and our own slices with it. It costs
two decodes, about 500 ms at 1080p25, in parallel. The check of vectors was not built here.

## What went wrong

- **The guard was not black when starved.** A test at 60 frames a second and 100 kbit/s failed, and the play was in fact
  damaged. Verification caught it. Past QP 51 x264 fades out its adaptive offsets, `addroi` among them. With `qpmax=51`,
  none of 192 segments was refused: four synthetic clips (scrolling, noise, a fade, cellular automata) under four kinds of
  rate control, from 100 to 700 kbit/s at 360p.
- **I took OpenH264's encoders to be small,** and kept one for each thread and width. Each holds 6.6 MB, even for a
  picture 16 lines high, so a ladder on eight threads would have held 600 MB. They are now shared under a lock, and two
  columns have the same width.
- **A red team's mark beside "Goal!" read as a red card.** It was obvious in the first decoded frame and invisible in the
  code. Marks beside events are now round.

## Modules

Pango and libavcodec bring over a hundred shared libraries, which every node would load at its start. They are in two
modules that are opened on first use. OpenH264 has no dependencies and is linked directly. It adds 0.3 MB to an idle edge,
which holds 23.6 MiB.

## A running edge's memory

A running edge's heap, after a minute of [a rehearsal](../docs/rehearsal.md) with `choice_skew = 0` and one machine of one
thread, with rungs of 720, 480 and 360 lines at 1 Mbit/s together (`RssAnon`, one run each):

| Viewers | Combinations offered | Rungs | MiB |
|---|---|---|---|
| 500 | 1 | 3 | 52 |
| 4,000 | 1 | 3 | 60 |
| 500 | 4,800 | 3 | 73 |
| 4,000 | 4,800 | 3 | 96 |
| 4,000 | 48,000, with 200 sponsors | 3 | 106 |
| 4,000 | 4,800 | 1 | 55 |

A viewer adds 2.4 kB, and about 7 kB if hardly anyone shares its combination. Neither holds a copy of the video.

## The layout

| Rendition | Play, from a 16:9 feed | Black | Bands | Base | Bands add to a 2 s segment |
|---|---|---|---|---|---|
| 640x360 | 484x272 | 48 lines | 40 lines | 640x288 | 7 kB |
| 1280x720 | 1052x592 | 48 lines | 80 lines | 1280x608 | 13 kB |
| 1920x1080 | 1622x912 | 48 lines | 120 lines | 1920x928 | 21 kB |

The play is scaled to fit, and never cropped. The black lines keep it exact, since x264's motion vectors reach up to 27 lines below the base:
the base ends with 16, the *guard*, and the edge adds 32. A key frame gains a slice for each row of macroblocks in each column, and every other
picture one slice that repeats them.
