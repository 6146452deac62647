# Shaka jumped in parts, in an ad break whose site was killed

**Open,** as Shaka's known issue with a site that is down.

**Found by** `python3 -m ad_breaks`, on a busy host. Shaka jumped 85 frames. In the same run, hls.js's encrypted sound was 0.55 s off.

**How it showed.** Two of four more plays in parts had jumps. One recorded where they were: all eight came after the break, began at the end of a part, and ended at the next segment's first frame. The clock ran on meanwhile.

**Cause,** by that pattern. It is not the ad. Shaka tries a lost site again every second, and a change of site in mid-segment costs it the pictures up to the next key frame. The test's page lacked [the manual's setting](../../docs/low-latency.md#players) against that.

**What was done.** The page has the setting. In four plays with it, Shaka once lost the last ten frames of a segment as its site was killed, and never jumped after that. One of them also dropped five frames.

**The sound** was within 0.17 s in two more encrypted plays, one of them on busy cores. It is timed as the recorder's blocks are read, so a recorder that is kept waiting would look the same. That is a guess.
