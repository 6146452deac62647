# After a pause, a confirmed change took as long as the pause to show

**Found by** the clients tester, a model.

**How it showed.** After a pause of 40 s a new sponsor took 42.7 s to show, and the old one was billed meanwhile. Chromium pauses
a muted page in a hidden tab, so a look at another tab was enough.

**Cause.** hls.js buffers up to 300 s ahead, with the choices of the time. Nothing told the player of a change.

**Fix.** Each segment states its version of the preferences. On a change, and as each segment starts, the module empties the
buffer from the first segment that has an older version and is over 3 s ahead. The same case now takes 4.7 s. One receipt is
sent for a number: that of the copy which was shown.

**Options.** Emptying the buffer once, on the confirmation, is not enough. An edge may serve the old choices for the 3 s of its
lease, and then minutes of them would be fetched again. Going by versions also follows a change from another device.

**A second way in.** A later clients tester, a model, had a viewer catch up on a thin line after 24 s offline. The old sponsor came back
19 to 25 s after the change, from segments that the session had fetched ahead of hls.js. Going by versions already passed that tester's
script. But such a segment can reach the buffer too late to be replaced there. So the session hands one over only if it is from over 4 s after the last change, or has only just come. The test is "what was
fetched ahead of the player is fetched again after a change", in `tests/web/patience.test.js`.

**Behind the live playlist.** What is more than four and a half minutes behind live cannot be fetched again as live video. If the match's archive has it, and will for five minutes more, the module now plays its segment out and starts again from the next, as in a seek.
That stops the picture for a moment, and gives up the last 0.1 s of that segment. The test is "takes a new sponsor from the archive, if it is behind the live playlist". Without an archive the video exists only in the buffer, and plays as it is.

**Test.** "shows and bills a new sponsor within seconds, however long the pause was", in `tests/web/player_buffer.test.js`.
