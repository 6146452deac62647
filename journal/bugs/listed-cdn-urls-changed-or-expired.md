# URLs at the CDN changed or expired while they were listed

**Found by** the independent check, and by the testers of playback and of where features meet. Testers are models.

**How it showed.** A stock player that was away for 36 s found 11 of 11 listed segments under other URLs. After an encoder's outage of 62 s, 23 of 25 listed URLs got 403, and hls.js showed nothing for 45 s.
When the CDN failed, a player lost every segment that had been listed there.

**Cause.** A playlist named the CDN. Which segments it had named so was kept only in the viewer's slot, and the signatures expired by the clock, while a segment stays listed until newer ones come.

| Option | Verdict |
|---|---|
| Keep a freed slot's list | It helps with neither a restart nor expiry. Not built. |
| List an expired segment at the edge, or sign it again | Either changes a listed URL. Not built. |
| Drop expired segments from the playlist | An outage would empty it, and a paused player keeps the old one. Not built. |
| **List only the edge's names, and redirect each request** | Chosen. Players under a shared URL, and DASH players, were already served so. The lists in the slots are gone. |

**Cost.** A stock player at an edge's own URL asks the edge once more for each segment and track, which takes a round trip. If the CDN fails, it comes back in the rendition that it asks for, and no longer in the lowest.

**Test.** `tests/one_name/test_cdn.py`. In the testers' cases, none of 11 URLs changed, and none of 25 got 403.
