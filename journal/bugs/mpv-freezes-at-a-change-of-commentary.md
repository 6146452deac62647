# mpv in live DASH freezes for about 10 s when its viewer changes the commentary

**Open.**

**Found by** a tester of the players, a model. In the next 20 s mpv showed 6 frames of 200, and it never showed four or five segments. 0.6.0 does it too, and HLS does not.

**What was tried.** The guess was that the new track starts where mpv has read to, and not where it plays. Starting it up to eight segments earlier changed nothing: mpv showed 8 frames.
mpv seeks to refill a new track, and FFmpeg refuses any seek in live DASH, so the fault may be the player's own. That was not tried with plain files.
