# The player module had no sound after joining while the encoder had none

**Found by** the tester of listings, a model, in two ways. A viewer who joined during a silent card stayed silent when the sound came back. One who went back from there played old video without its sound.

**Cause.** The header that tells the module to read the master again counted absent tracks too, so it did not change when one returned. And the module always read the live master, which offers only the live encoder's tracks.

**Fix.** The header counts live tracks. In old video, the module reads the master with `start`.

**Test.** "joins while the sound is away, and has it in old video and once it is back", in `tests/web/player_commentary.test.js`.
