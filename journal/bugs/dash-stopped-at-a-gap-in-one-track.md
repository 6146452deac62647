# dash.js and Shaka stopped for good at a gap in one track

**Found by** a developer, a model, who saw that the manifest listed segments that got 404. That happens where nothing can stand in for a track, as when AC-3 sound is missing.

**How it showed.** With four segments of sound refused, both players stood at the gap for the remaining 26 s of the play. dash.js reported nothing.

**Cause.** A timeline's numbers are consecutive, so it cannot leave one out.

**Fix.** The manifest's URLs have `gap=empty`, and a gap is then answered with what DASH calls a missing content segment: a `styp` box of the brand `miss`, and no media.
Both players then jump the gap once the track is back, and report no error. ffmpeg has [a way of its own](ffmpeg-lost-count-in-a-fault.md).

| Also considered | Why not |
|---|---|
| A period for the gap | Its id would have to outlast the seals that an edge holds, and Shaka cannot play a match that has sound in only some periods. |
| `FailoverContent` | Neither player's source knows it. |
| List only the run after the gap | A viewer who is behind would lose what lies before it. |
| Make silence in each codec | That leaves out pictures, and video that its encoder has encrypted. |

**What remains.** A later tester, a model, found that Shaka still stops at a gap of 10 or 14 s. It fetches only 10 s past its playhead, so it never has anything to jump to. It also lets no track run more than a segment ahead of another, and no manifest can change either rule.
So [the manual's code](../../docs/dash.md#dashjs-and-shaka) lifts that goal while Shaka is buffering. It then stood for the 14 s of a live gap, and played on. A goal that is always long would keep old choices on screen in a replay.

ffmpeg and mpv show no picture until the sound is back, since they read only the track that is furthest behind, and an empty segment does not move it. Only real silence in AC-3 or Opus would, and that was not built.

**Cost.** The picture of the gap is not shown to a viewer of that track.

**Tests.** "dash.js and Shaka go on past sound that is missing" and "with the manual's code, Shaka goes on past a gap that is longer than its buffer", in `tests/web/stock_faults.test.js`. The latter has Shaka's expected failure, and `listings.Windows` has ffmpeg's.
