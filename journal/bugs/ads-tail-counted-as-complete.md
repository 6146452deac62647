# A viewer who came back from the CDN got an ad's tail, which counted as complete

**Found by** the model that tested playback. The picture cut from the match to the last 6 s of an ad, and the totals had one completion and no start.

**Cause.** Each segment was decided by itself.

**Fix.** An edge remembers the segments of a break that it sent without their ad, whatever the reason. It neither shows nor counts the rest of that ad. A segment in which the next ad begins is shown, and earns nothing.

**Test.** `ad_failover.an_ad_whose_start_was_missed_is_neither_shown_nor_counted`.
