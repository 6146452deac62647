# The player module missed subtitles that began later, and sound if the count of tracks stayed the same

**Found by** a tester of features in combination, a model. A viewer who joined during a clip with no subtitles had none for the whole match. One who joined during a silent card in two rungs had no sound from a match in one rung with one commentary. 0.6.0 has both faults.

**Cause.** The module reads the master again when `Touchline-Tracks` changes. That was only a count, and left subtitles out. The module also looked only for [new commentaries](late-commentary-was-not-heard.md).

**Fix.** The header has a mark for each track and each subtitle track, which says whether it is live. The module starts again at the next segment if the master has a commentary or subtitles that it lacks.

**Cost.** The picture stands still for a moment when subtitles first appear.

**Tests.** "takes up sound that leaves the number of tracks as it was" and "takes up subtitles that begin after it has…", in `tests/web/player_commentary.test.js`.
