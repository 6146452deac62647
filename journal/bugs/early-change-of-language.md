# A change of language while the first picture loaded gave no picture, or one 30 s behind

**Found by** a tester of the origins' and tools' fixes, a model. It hit 5 of 6 viewers who picked within a second of joining.

**Cause.** The module told hls.js to load from the playhead, which is 0 until hls.js has gone to its start.
[A fix for later changes](new-commentary-began-at-the-live-edge.md) had made that likelier.

**Fix.** The module follows a change only from the first picture on. It then sets the commentary even if the viewer has changed back,
since the master may have been read in between. The viewer hears the earlier commentary for a moment.

**Test.** "starts at its usual place if the language changes while the first picture loads", in `tests/web/player_commentary.test.js`.
