# The module froze once a stock player had opened its session

**Found by** the model that tested playback.

**How it showed.** After one ffprobe of the session, the picture stood still with no error.

**Cause.** The edge listed CDN URLs by what it remembered of the session, and the module cannot read those.

**Fix.** A request with `cdn=1` is never given them.

**Test.** `tests/web/cdn.test.js`.
