# Breaks from SCTE-35 cues

Half time is signalled in the source, in one of three ways: sections in MPEG-TS, tags in an HLS playlist, or `emsg` boxes. Breaks could only be started by hand.

## Who starts the break

| Option | For | Against |
|---|---|---|
| `ingest` calls `POST /breaks` | Little code | It needs the operator's token. A backup encoder would start breaks too. The request races the segment, and other encoders gain nothing. |
| `ingest` sends a header of our own | Viewers get no extra bytes | It is one more format, beside the `emsg` that other encoders need anyway. |
| **`ingest` writes `emsg`, and the origin acts as it seals** | Only the live encoder's cues count, with no rule for that. The break and its first seal are one write. | About 100 bytes a cue reach viewers, whose players ignore them. |

Only the last was built. The schedule's times count from the newest segment and are moved at each seal, so they need no encoder's timeline and outlive a takeover.

## Why not biTStream

Debian's biTStream 1.5 was the first choice. By its header, it has no segmentation descriptors, which most `time_signal` cues depend on. It finds no descriptors after the legacy
command length 0xFFF, and it tests the immediate flag of a component splice the wrong way round. What is left is a few accessors. The parser here uses the bounded field reader that boxes use, and Boost's CRC.
It reads all 15 public cues that Comcast's scte35-go is tested with, eight of which are the standard's own samples.

## Telling breaks apart

Event ids were the obvious key. But playlist tags have none, a return may have another id than its start, and one playlist can state a break in two tags. So a start that falls inside the latest cued break belongs to it.
That one rule covers repeats, `EXT-X-CUE-OUT-CONT`, single ads nested in a break, and a repeat that comes after an operator has ended the break. Ids serve only for cancellations.

My first draft dropped such a start as it arrived. That loses a break which follows an open-ended one at once, when one message has both the end and the start: the start lies inside the old break until the end has taken effect.
Splices now wait in order of time, ends first, and only those at the head of the queue are dropped.

That rule later failed in six ways, which all came from keeping only the latest break. Every event is now kept by its kind, its id and its time, for 20 minutes after its end.

| Option, weighed on paper | Why not, or why |
|---|---|
| More conditions on the latest break | A nested return cannot be told from the break's own unless the nested start is remembered. |
| A segment is in a break if any interval covers it | A break keeps its stated length when its cue is a segment late, and freezes its ads as it begins. Neither follows from the intervals. |
| **Events, each of which begins at most one break** | Chosen. The catalogue alone says whether a break is running, so the operator's requests need not know of cues. |

The three objections to ids each have one rule. A tag with no id is the same event as any cue of its kind and time. A return whose id no neighbouring event has ends the running one.
A start that lies mostly within a running event of the same id is a repeat. `EXT-X-CUE-OUT-CONT` gets a reserved id, which survives the `emsg` box, so it never restarts a break that the operator has ended.

## Lost time

The first plan was for the origin to advance the schedule by own times. But `ingest` raises its capture times only 4 to 8 s after an outage, on purpose, and ads would cover play meanwhile.
So `ingest` moves its own cues at the splice, and sends an early return. The origin uses own times only where it sees a break in the video, as at a restart.

## Rounding

Starting at the first boundary after the cue would never cover play. But a 30 s break would then have 29 s left, and its 30 s ad would not fit. So a break starts at the nearest boundary and keeps its length.
`ingest` could cut a segment at the cue instead. That was not tried: ads need segments of one length, and twins must cut alike even if one of them loses the cue's packet.

## `emsg` in MP4 and DASH inputs

FFmpeg skips these boxes, so their cues were lost with no message. An MP4 stream is now searched as it passes. That would not do for a file, where FFmpeg can jump from fragment to fragment, so a file's box headers are read apart from the demuxer.

FFmpeg fetches DASH's segments itself. Fetching them again would double the download, and a manifest may not declare its boxes. So `ingest` watches FFmpeg's trace for the box, and `status` names the loss. A test fails if FFmpeg changes that line.

## Not done

FFmpeg gives no packets of a stream of type 0x86 unless its programme has the `CUEI` descriptor, which the standard requires. `status` names that cause.
