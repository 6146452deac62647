# The player module froze on a lower rendition, and skipped when it was far behind

**Found by** the clients tester, a model, three times.

**How it showed.**
- Once every edge had withdrawn a rendition, the picture stopped while all edges answered 200.
- A viewer who resumed after six minutes was later thrown forward by 201 segments.
- With 1 s segments, 35 s offline skipped 30 of them.

**Cause.** The module handled playlists as text, with three patterns that did not know `17.m4s?rendition=1`. It could only
append to the list that it showed, so at its limit it fell back to the edge's 30. And it could bridge only a gap that those 30
covered.

**Fix.** `web/playlist.js` parses a playlist into entries, merges them by number, and trims behind the playhead. Segments are
fetched by their listed names. `since=N` has the edge list all that it keeps from N on. The wait for the next segment asks for
`rendition=any`, and its answer is used only if `Touchline-Track` agrees with the playlist.

**Options.**
- Mending only the patterns would play the top rendition's bytes after the lower one's init.
- With `since`, the module need not merge at all. But two edges can list different renditions for one number, and hls.js
  keeps a number's first init. So the first name must stay too.
- Listing a minute whatever the segments' length would lengthen every stock player's reloads, and still end at a minute.

**Tests.** `tests/web/playlist.test.js`, and in `tests/web/session.test.js` "a lower rendition is fetched by its listed name…" and
"after an outage it asks for all that it has missed".
