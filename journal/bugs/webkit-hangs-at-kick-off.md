# WebKitGTK stayed black at kick-off

**Seen.** Half of the pages that joined in a match's first ten seconds never showed a picture in WebKitGTK 2.50. Later ones always did. Stock hls.js failed too.

**Cause.** hls.js's log ended at "seek to target start position 2", and the page's timers stopped with it, so the main thread had hung. That happened in three of three joins
with three segments listed, and in none of six with two or four. With three, the sound starts with segment 0, which WebKit begins to decode at once. The seek then flushes a GStreamer
pipeline that is still being built. That matches WebKit's bug 272975, though I took no backtrace.

| Tried, with three segments listed | Pages that played |
|---|---|
| No change | 1 of 3 |
| Start 0.1 s later, so that the sound starts with segment 1 | 1 of 3 |
| hls.js's `timelineOffset` | 0 of 3. It adds the offset twice to a live start, and loads nothing. |
| **Start at 0, with no seek** | **3 of 3** |

**Fix.** In WebKit on Linux, the module plays a playlist of up to four segments from its start. Those viewers stay up to 4 s further behind. An app with stock hls.js can still meet the bug.
