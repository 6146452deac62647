# Shaka stopped after 12 s when it was opened at the very start of a match

**Found by** `tests/web/dash.test.js`, in one run of CI. Shaka played segments 0 to 5 of an encrypted match through a lost site, and then
waited for good, with no error. It went on reloading the manifest, but asked for no segment.

**Wrong guesses.** Segment 6 had a new key and a site had just been killed, so the first guess was a lost licence, and the second a failed
first reload. A loop of the same story stalled 5 players of 16. None of the five was waiting for a key. All had started at 0 s and had never had a
`seeking` event. When the match was one segment older, none of 12 stalled.

**Cause,** from those records and Shaka 5.3's source. Shaka seeks to its starting time, and takes that for its position until the video says
`seeking`. In a match about 8 s old it starts at about 0.1 s, and has next to no range to seek in, so the browser ignores the seek. Shaka tries again after 100 ms
unless the position has moved. If the first segment comes sooner than that, autoplay moves the position, and no seek ever happens.
Shaka then buffers 10 s past its starting time, and no more.

| Option | Verdict |
|---|---|
| Join the test's players later | That hides a fault that viewers can meet. |
| Suggest another delay in a young match | Some moment still gives a start just after 0 s, and so can a rewind to the start. Not built. |
| **The manual's code seeks in place if data arrives before any seek** | Chosen. None of 16 stalled, and two of them show the repeated seek. No segment's box came twice. |

**Test.** `stock_faults.test.js` forces the race: the manifest's clock says 8.1 s, and the video ignores seeks until it has moved. Shaka goes on with the manual's code, and stalls without it, which is an expected failure.
