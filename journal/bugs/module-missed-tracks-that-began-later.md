# The player module missed subtitles that began later, and sound if the count of tracks stayed the same

**Found by** a tester of features in combination, a model. A viewer who joined during a clip with no subtitles had none for the whole match. One who joined during a silent card in two rungs had no sound from a match in one rung with one commentary. 0.6.0 has both faults.

**Cause.** The module reads the master again when `Touchline-Tracks` changes. That was only a count, and left subtitles out. The module also looked only for [new commentaries](late-commentary-was-not-heard.md).

**Fix.** The header has a mark for each track and each subtitle track, which says whether it is live. The module starts again at the next segment if the master has a commentary or subtitles that it lacks.

**Cost.** The picture stands still for a moment when subtitles first appear.

**A fault of that fix.** The module waited until the segment before the new track had begun to play. Chromium stalls before a last segment of 0.04 or 0.16 s, so it waited for good, with no error. A tester of clients, a model, found that
with one `ingest` after another. The same wait serves gaps in old video. It now also ends when the picture has stalled within half a second of all that is listed. Such a segment is not shown, and earns nothing. Starting again from it was not tried, since it lacks the new track.
The tester of that, a model, froze it again with a card of one segment, from which hls.js loads nothing. The wait now ends then too.

**Tests.** "takes up sound that leaves the number of tracks as it was", "takes up subtitles that begin after it has…" and the two after it, in `tests/web/player_commentary.test.js`.
