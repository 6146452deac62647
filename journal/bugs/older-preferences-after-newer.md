# The player module showed older preferences after newer ones

**Found by** the clients tester, a model, once, after an outage.

**Cause.** The session keeps the segment that each wait brings. A player that is behind fetches those before it later, so they can show another
device's change that the kept one lacks. Only the session's own changes made it fetch again.

**Fix.** It drops what it keeps whenever a segment shows a newer version.

**Test.** "buffers no older preferences after newer ones…", in `tests/web/player_buffer.test.js`. Without the fix the versions are 1, 1, 0.

**Stock hls.js** [once did the like](../stock-players-test.md), and has none of this code. We have not seen it again, and have not shown its cause. It would follow
from fetching one segment again, within the buffer, after the change. Each answer is then right for the time of its request, which is what is promised.
