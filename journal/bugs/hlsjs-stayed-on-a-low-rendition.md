# hls.js stayed at 360p after a rolling restart

Partly open. **Found by** an earlier trial of the players, by a model. It lasted for over ten minutes.

**Cause.** When a site fails, hls.js tries each rendition there in turn, and marks each as failed. It clears a mark only when that rendition
plays, and it never chooses a marked one. So it stays low if the edge comes back midway, or if it later returns to that URL.

**Fix.** The manual's sample sets `errorPenaltyExpireMs`. It is 60 s, which is longer than a walk down the ladder at a silent site. Otherwise
hls.js would start at the top again, and never leave. A first rolling restart now also ends on [an unused entry](hlsjs-ran-out-of-urls.md) of the master.

**What remains.** By default the marks never expire, and no tag or answer clears them.

**Wrong at first.** A test that failed only the rendition's playlist showed nothing: a segment that was on its way cleared the mark.

**Test.** "with the guide's settings, hls.js returns to a rendition that has failed", in `tests/web/stock_players.test.js`, with the expected failure.
