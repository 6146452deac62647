# DASH from the same segments

The goal was one period that dash.js 5.3, Shaka 5.3 and ffmpeg 5.1 all play, through a lost site, an encoder's restart, a change of key and the end. Each
choice below was tried in those three, on a running cluster. No television was tried.

## Time

A DASH player works out the live edge from a clock. A match's timeline closes up every outage, so it falls behind the wall clock. The options were a new period after each
outage, an `availabilityStartTime` that moves, or a clock that stops with the timeline. The first is what [one timeline](../docs/publishing.md#one-timeline) was built to avoid, and DASH
forbids the second. So `UTCTiming` gives the match's own clock.

That was enough for dash.js, and a wrong guess for Shaka, which sets its clock once. After an outage of 70 s it took the 60 s window to have passed the newest segment, jumped to
62 s in a match of 22 s, and never played again. `timeShiftBufferDepth` now grows by the outages, and both players go on from the frame at which they stopped.

Two things could not be worked out at an edge, so seals now hold them. A period's start must outlast its first segment, and dates drift from media time by their rounding. Durations in
milliseconds would make the last entry of a timeline change at the next reload, so seals have them in ticks.

A change of format does start a period, since a Representation has one init. The alternative was to put the init in front of such segments. That breaks the live profile, and the CDN's
copies would lack it, so it was not built.

## Keys that rotate within a period

Each fragment names its key in a `seig` group, and a segment's first has the `pssh` boxes. What the manifest should say took three tries, with Clear Key and a new key every 6 s:

| The manifest has | Shaka | dash.js |
|---|---|---|
| No key, and the W3C's system id | Plays | Hands the `pssh` box to the browser as JSON, and fails |
| The newest `default_KID`, and a licence with all listed keys | Stops at the first new key: it ignores segments' keys once a manifest has named one | Plays |
| No key, and the listed ids in a `pssh` element of our own namespace | Plays | Plays |

The last works because dash.js matches elements without their namespace. A key service's systems get no such element, since by its source dash.js reads their boxes from segments.

Chromium takes 128 ids in a request, so dash.js stalled at the 129th key of a long manifest. It uses only the first element for a system, and never reloads a replay's manifest.

| Option | Verdict |
|---|---|
| List the keys from where the session is playing | It does nothing for a replay. Not built. |
| Answer with more keys than were asked for | It only moves the limit, and needs every page of the archive. Not built. |
| A period for every 128 keys | A match is meant to be one period. Not built. |
| **`followKeys`, which answers the video's `encrypted` events itself** | Chosen, since dash.js needs the manual's code anyway. Without it the limit stays. |

## Starting far back

DASH cannot say where to start, so a manifest with `start` suggests a long delay. Shaka takes the delay for the end of what it can seek to, and a seek of 400 s moved it about 10 s.
It reads a new delay from a reload only if the manifest has an `availabilityTimeOffset`. So long manifests have one of 1 ms, and the delay goes back to the usual one once the session has fetched a segment near its start.
Both players now seek 840 s forward.

## A lost site

Shaka tries each `Location` and `BaseURL`. dash.js tries each `BaseURL`, but only the first `Location`, and by its source never reloads again once a reload has failed. So content steering
would not save it either. An open-ended timeline would keep it playing with no manifest, but it would then never hear of an outage or of the end. The guide has an interceptor instead.

## ffmpeg

ffmpeg 5.1 takes a segment's place in a live timeline for its number, starts 60 s before the end, and repeats a segment once it has asked for one that was not listed. So its timeline
only counts, from 0, in steps of 15 s, and its reloads are held until the segment that it will ask for has come. It takes its real timestamps from the segments.

It does not notice that a manifest has become static. Against a mock server that answered 410 after the last segment, it asked 1,980 times in 3 s and had to be killed. With 204 it exits with 0.

## Overload

A DASH manifest cannot name another init for one segment, as HLS does for a withdrawn rendition. But Chromium follows parameter sets in the
stream, as ffmpeg does. So the template has `rendition=any` if key frames carry them.

## Sound in the picture's files

dash.js refused these with "No streams to play". It asks Media Capabilities, which takes only one codec, but only if the Representation has a `frameRate`. So those have none.

## The end

The stated duration was at first the picture's. In 3 of about 20 plays, dash.js then stopped half a second short, and the video never ended. Its sound ran 5 to 16 ms past that duration. If its timer
fires then, it seeks to the end, less its own half a second, and pauses. The duration now allows for a frame of sound.

That stopped Shaka instead, whenever it had fetched the last segment before it learnt of the end: it waits for media up to the stated duration. Shaka goes by the presentation's duration, and dash.js by the period's.
So the first is now 50 ms short of the picture's end, and the second 50 ms past it. Strictly, the two should agree.

## Cost

The periods are written and compressed once for each segment. A session's head, licence URL and tail are separate runs of deflate blocks in the same gzip member. These are an edge's processor times for
one reload, from two runs of `wrk` for 3 s over HTTP on a busy machine. The match had two renditions, two commentaries and two tracks of subtitles.

| Reload | Plain | In gzip |
|---|---|---|
| One HLS media playlist, of which such a viewer reloads three | 2,420 bytes; 9 and 12 µs | 430 bytes; 10 and 11 µs |
| The DASH manifest | 5,740 bytes; 21 and 20 µs | 1,550 bytes; 45 and 43 µs |
