# The player module never took up a commentary that began later

**Found by** the developer who [gave the module its sound](module-played-no-sound.md). A viewer who joined during a silent card had no sound for the whole match.

**Cause.** hls.js reads a master once.

**Fix.** A playlist's `Touchline-Tracks` header [stands for](module-missed-tracks-that-began-later.md) the live encoder's tracks. When that changes, the session reads the master again. If it has a new commentary, the player finishes what it has, and starts again at the next segment, as after a gap.
The picture stands still for that moment. Stock players still need a reload.

**Test.** "takes up commentaries that begin after it has…", in `tests/web/player_commentary.test.js`.
