# Two encoders of one source stand in for each other

## The problem

A backup took over 4.5 s after the live encoder fell silent, at a place that was guessed from arrivals and capture times. Two `ingest`s cut at frames that depended on when each
had started, so even a perfect guess lost or repeated part of a segment. After a silence of the source, the guess itself could be wrong by 0.9 s.

## Where to cut

These were weighed on paper.

| Cut by | Why not, or why |
|---|---|
| The host's clock | Two hosts get a frame at different times. |
| Asking the origins for the live encoder's phase | It needs a way to name frames all the same, and fails while the origins are away. |
| The source's key frames | Their spacing is the source's, and need not suit a segment. |
| **The source's timestamps** | Chosen. A segment ends where the frame's number is a multiple of the segment's length. |

Each segment's length is fixed at its first frame, since an upload in parts declares its parts then. So after a start or a jump, one segment is short. The first keeps its full length, as a match's
part target comes from it. Numbers wrap with MPEG-TS's 33 bits. Frames of AAC lie on a grid of the same timestamps, so sound needs no cut at a change. After a jump in the source, an encoder that starts
later has another grid for sound, and a change then cuts or pads one frame of it, as at any [bridge](one-timeline.md).

FFmpeg's HLS muxer cuts sound by its own clock, so it could not follow. The transcoder now cuts the MP4 muxer by hand, for whole segments and parts alike, and writes the playlists itself.

## How origins know twins

Timestamps alone would not do, as any two ffmpegs start at 1.4 s. A segment names its first frame by its number and a hash of the decoded picture. One name in common gives the offset between the
two encoders' timelines, and all else is arithmetic on those. So a jump does not part them. A picture that one feed damaged [parts them](bugs/twins-by-a-black-frame.md) until their next name in common. An encoder that is locked to the epoch names its frames by its timestamps.

A restarted `ingest` is no twin of its former self, because the two never ran together. Otherwise a rehearsal that played one source again would be taken for a repeat.

## Which copy

The first to come would change places at every segment when the two race. Each change is a seam in the rate control and in the sound's overlapping frames, and in parts it is a short segment.
So the live encoder's copy has 300 ms of grace, and the twin that wins stays live. The change is made only together with a seal, so no stored state has a live encoder that has sealed nothing.

## Parts

A twin's later parts refer to its own earlier pictures, which differ from the live encoder's.

| Option | Cost |
|---|---|
| A key frame in every part | Every viewer pays for it, all the time. |
| Encoders that make the same bytes | x264's rate control is not repeatable with threads, nor across different starts. |
| The twin encodes the rest again when asked | Seconds of raw frames in memory, and a burst of work when it can least wait. |
| **A key frame in every part, only while standing by** | Chosen. Viewers get at most two such segments. |

The origin closes the open segment short, takes the parts that viewers have off the twin's upload, and opens the next segment with the rest. Any upload may now open a segment with several parts, which also
ends the wait for a whole segment when its first part came a moment too soon. If the new live encoder is lost before the old one has learnt to stand by, the rest of one segment is lost.

## Results

In simulation, `TwinsInParts` stops the live encoder at each part, with the twin from 150 ms ahead to 5 s behind. No part is lost or repeated. Viewers are never more than three parts behind the twin's own pace.
`Twins` stalls both ladders at random for up to 7 s, and kills one between two tracks. Each segment is sealed within 0.6 s of the sooner copy.

`tests/takeover` killed the live `ingest` once with a 720p ladder on idle cores, and three times with small pictures on a busy host, two of them in parts. Every rendition had each frame once, and each bill was exact.
The twin took over 0.5 s after the kill on the idle cores, and 0.8 to 2.8 s after it on the busy host. hls.js, GStreamer and mpv never stood still for over 0.1 s. Nor did VLC on the idle cores, but in each busy run it
skipped 0.5 to 0.8 s of frames that it had been sent. Its log has clock resets at the change of encoder, where fragments' sequence numbers jump, and at other times too. The cause is not known.

Two real `ingest`s then sent to origins in different regions. Each region in turn was killed, frozen, cut off and wiped, and its encoder was killed or frozen with it. There were three runs on a busy host: in parts at 80 and 150 ms, and whole at 150 ms.
Viewers got each of 12,475 frames once, with no discontinuity. The encoders' own packets were not delayed. Two later runs, whole at 150 ms and in parts at 80 ms, gave each of 6,475 frames once.

At 59b23d5a, two ffmpegs with timestamps from 1970 sent to two origins, and the live one was killed. With equal settings, two runs had each of 800 frames once, no discontinuity, and at most 2.4 s between segments.
With different values of `-crf`, which x264 writes into its parameter sets, two runs also had each frame once, but with a discontinuity and 4.5 s between segments.

## A slow takeover at 150 ms

At 59b23d5a, two `ingest`s sent one rendition and two commentaries. Four times, one was killed or frozen together with its region. The host had a load of about 40 on 20 cores.

| Origins apart | Segments | Frames, each once and with no discontinuity | A viewer's longest wait between segments |
|---|---|---|---|
| 80 ms | In parts | 3,725 | 2.9 s |
| 150 ms | Whole | 5,075 | **18.3 s** |

At 150 ms the first takeover came 8.2 s after the kill, although the origin was current again after 2.3 s.

**The wrong guess** was that the busy host had caused it. In later runs each encoder stood in a region, with its own packets delayed too, and the live one's region was killed, frozen, cut off and wiped in turn.
Each figure below is one run's longest wait between segments, which is 2 s when all is well. The runs shared four or eight cores with other runs, and the first two of 59b23d5a were on a saturated host. "The change" is described below.

| Origins apart | Tracks | Segments | 59b23d5a | With the change |
|---|---|---|---|---|
| 150 ms | 3 | Whole | 15.4, 22.3 and 13.1 s | 5.1, 4.9 and 3.7 s |
| 150 ms | 3 | In parts | 12.8 and 5.4 s | 6.8 s, and **74 frames were lost** |
| 150 ms | 5 | Whole | 13.8 s, and it ended 19 s behind | 13.0 s, and it ended 35 s behind |
| 80 ms | 3 | Whole | 4.1 s | |
| 80 ms | 3 | In parts | 3.8 s | |
| 80 ms | 5 | Whole | 13.2 s | |

The nine runs of 59b23d5a gave each of 37,465 frames once. Two of them, both at 150 ms, logged a discontinuity. The logs show two causes.

1. **Each track of each encoder costs a write to the match's head,** even a standby's segment that viewers have already had. Those writes take turns, 155 ms apart beside etcd's leader and twice that elsewhere.
   Two encoders of five tracks thus need at least 1.55 s of every 2 s. A standby that has fallen behind catches up slowly, and cannot take over until it has.
2. **`ingest` copies an upload to the next origin after 500 ms,** which at that distance is usual. It hangs up once one origin has answered, but the others still write their copies.
   At 150 ms, a file's last refusal came a median of 9 to 30 s after its first. A takeover through such an origin waits behind those copies.

The change made an origin drop an upload from an encoder that sends in order, if that has hung up (`segment().in_order() && client_gone()`, just before `keep` in `segment_upload::update`).
That median fell to 0.3 or 0.4 s. **It was not kept.** It leaves the first cause, so five tracks were no better. Its one run in parts also lost three parts of a segment twice, each time with a discontinuity.
That may be the [known gap](#parts) when encoders change places twice in a row, but the change was not ruled out.
A cure needs one write for all of a segment's tracks, and none for a segment that viewers have had. [The first of those was enough](one-write-for-a-ladder.md).

## What is left

- If both have a hole within one segment, viewers get one of the holes, unless those are in different tracks and [the sound can be lent](bugs/twins-picture-came-with-its-silence.md).
- A source of over 60 frames a second, or with a varying rate, can leave the two on different frames. They are then ordinary backups.
- An ordinary backup that runs behind now repeats nothing by its stated times, and loses up to a segment in place of 1.5 s. One that keeps up can still repeat 0.5 s. Taking its times at their word as well was
  tried: a backup with the same cuts, whose uploads came 400 ms sooner, then lost a whole segment where it had lost nothing.

## Sixteen tracks

`experiments/regions/twins.py` was played at 150 ms. Each row is one run, and gives a viewer's longest wait between segments, which is promised to be at most 4 s.
The first rows are from before [the takeover was traced](bugs/twins-took-over-late-between-regions.md). Four more runs of that code, on eight cores of their own, had 4 losses of 16 over 4 s, and the worst took 6.1 s.

| Code | Cores | Segments | Killed | Frozen | Cut off | Wiped |
|---|---|---|---|---|---|---|
| Before | Four, on a busy host | Whole | 3.1 s | **5.3 s** | 2.5 s | 2.4 s |
| | | In parts | 3.0 s | 3.3 s | 3.6 s | **4.6 s** |
| | Eight, beside compilers | Whole | 3.6 s | 3.6 s | **4.6 s** | **4.8 s** |
| | Four, beside compilers | Whole | 3.9 s | **5.4 s** | 3.8 s | **4.5 s** |
| | | In parts | 2.9 s | 2.8 s | 2.7 s | 2.6 s |
| After, with tracing | Four of their own | Whole | 3.0 s | 2.9 s | **4.1 s** | 3.4 s |
| | | Whole | 3.6 s | **4.4 s** | **4.2 s** | 3.3 s |
| | | In parts | 3.2 s | 3.1 s | 3.5 s | **4.8 s** |
| After | Eight of their own | Whole | 3.3 s | 3.0 s | 3.5 s | **4.7 s** |
| | | Whole | 3.5 s | 3.9 s | 2.6 s | 2.9 s |
| | | In parts | 2.8 s | **4.4 s** | 3.3 s | **4.5 s** |

None of these lost a frame. The worst wait fell from 6.1 to 4.8 s, but **no fewer losses broke the promise:** 7 of 24 did. Of the four that were traced, three followed elections of 1.4 to 1.7 s, and one an election of 0.7 s.

Five runs with only some of the fixes had 3 losses of 20 over 4 s, and three waits of 3.9 to 7.6 s [as a twin returned](bugs/returning-twin-held-up-the-live-one.md). The six runs after that fix had none.
Two runs were on cores so full that the encoders fell far behind their source. One of them, of the earlier code in parts, lost 18 s of video. The other, with the first four fixes, lost none, and had a wait of 32 s.
