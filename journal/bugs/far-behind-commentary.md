# A viewer over 270 s behind never got the commentary of a new language

**Found by** a viewers tester, a model.

**How it showed.** After a pause of 280 s the overlay changed language within 20 s. The commentary did not, until the viewer went live.

**Cause.** hls.js begins a new commentary at the playhead, and edges no longer have that. So the module waited for the playhead to be
within the playlist, which moves on as fast as the viewer does.

**Fix.** hls.js takes its sound controller as a setting. Ours differs in one method: it loads from no earlier than the oldest listed
segment. The old commentary plays from the buffer until there, as the old overlay does. This relies on a protected method of hls.js 1.7. It could still [skip a segment](new-commentary-skipped-a-segment.md).

**Options.**
- Changing with the stock controller froze the picture. Seeking to the first listed segment would skip segments.
- Our first try began two segments later, and emptied the buffer itself. The overlay's replacement had emptied it from one segment later, and
  the hole between made hls.js skip four segments. hls.js empties what it must, so that code went.

**Test.** "changes the commentary from the oldest that is listed…", in `tests/web/player_commentary.test.js`.
