# hls.js stopped for good once each of its URLs had failed

Partly open. **Found by** the clients tester, a model, twice.

**How it showed.** With the manual's settings, an encoder that was away for 3 s or more stopped every viewer. With no settings at all,
so did a restart of each of three edges in turn.

**Cause.** hls.js shuns a URL for 300 s once it has failed, and gives up when none is left. The manual's settings gave a playlist 2.6 s,
while a healthy edge holds a blocking reload until the next segment. So a late encoder looked like a silent site at every URL.

**Fix.** The manual's sample asks for playlists without blocking, and starts hls.js again after a fatal network error. The tests run the
sample as printed. For hls.js with no settings, a browser's master lists the URLs twice over. hls.js shuns an entry and not its URL, so it
plays through a restart of every edge, as the tester's script now shows. Shaka and video.js come to the second list only after the first.

**Options.**
- Offering no blocking reloads would mend copies of the old sample too. But the protocol promises them, and hls.js with no settings would
  learn of each segment up to 2 s later.
- No number of repeats is enough for every case, since a refused connection uses an entry up at once. Each makes the master longer.

**What remains.** hls.js without the sample's handler stops at the second failure of each edge in five minutes. The penalty is a constant of hls.js.

**Tests.** "hls.js through a match", in `tests/web/stock_players.test.js`. Its first case has the expected failure.
