# video.js goes back to the first commentary when its site fails

Open. **Found by** the stock players' test, which was then written so that video.js is on its first commentary at the failover.

**Cause.** After any error in loading a commentary, video.js turns to the default one. It changes site only if that fails too.

**Options,** by reading video.js. It takes the first commentary that is marked as the default, or else the first, so no marking keeps the viewer's
later choice. A dead site gives no answer that we could change. An app avoids it by loading the master again after a change of language, as the manual says.

**Test.** "known issue: video.js keeps the chosen commentary…", in `tests/web/stock_players.test.js`. It fails the commentary alone, since at a real
failover the outcome depends on which request fails first.
