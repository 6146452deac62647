# Now and then the player module never reached the end of a match

**Found by** CI: `tests/web/watch_states.test.js` failed once in five runs.

**How it showed.** The last picture stayed, with no `ended` event, and the watch page never said "The match has ended".

**Cause.** hls.js 1.7.5 checks the last segment when a playlist gains `EXT-X-ENDLIST`. If that segment has been parsed and
is not yet in the buffer, the check finds nothing buffered and clears what the parser had noted. The segment then counts as
empty, and the stream is never closed. The module reads the playlist again at once, so a publisher who ends a match
straight after its last segment lands in those few milliseconds.

**Fix.** The loader hands over a playlist that has ended only while no segment is on its way into the buffer.

**How it was found.** 156 runs of the failing story, on busy and throttled cores, all passed. Wrong guesses:

| Guess | Ruled out by |
|---|---|
| An edge misses the end | Over 700 matches were ended, and every edge listed each end within 3 s. |
| `video.ended` changes between two reads in the page | It does not change within a task. |
| A change of preferences empties the buffer after the end | 24 runs with such a change ended. |
| The end comes while the append waits, or while the worker does | Either alone is mended by hls.js, which loads the segment again. It takes both. |

Random delays of up to 60 ms before each append and each message to the worker then showed it in 22 of 762 matches. With
the fix it showed in none of 1,051.

**Stock hls.js** has the same race. Its reload is held for the next segment, so a match that was ended at once answered it at just the wrong moment. A page's held reload now hears of the end only when that segment was due.
With each append delayed by 0.4 s, it never ended before, and does now (`tests/web/stock_faults.test.js`). A download that ends within milliseconds of that moment can still meet the race.

**Test.** "ends, though the match ends while its last segment is entering the buffer", in `tests/web/player_buffer.test.js`.
It failed 9 runs of 28 on two busy cores: it read the playlist's body through the browser's debugger, which can lose that of a request
that the page has finished with. It now waits for the session's own event.
