# video.js gives up if it is opened long before a match's first segment

Open. **Found by** a checker, a model, in the run that shows [the false master](master-before-the-first-segment.md) to be gone.

**Cause.** The master is held for a few seconds, and then gets 503. video.js does not ask for a master again. In that run hls.js and Shaka did, and played.

**Options,** by reasoning. A made-up master was the earlier bug. A longer hold only moves the limit, since a match may start at any time. An app can load the
playlist again after an error.

**Test.** "known issue: video.js waits for a match's first segment", in `tests/web/stock_players.test.js`.
