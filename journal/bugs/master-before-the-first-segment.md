# A stock player that opened a match before its first segment had no sound for the whole match

**Found by** the clients tester, a model. The record tester, a model, saw it at edges that had just restarted.

**How it showed.** The master playlist listed one variant, with no codecs and no audio group. hls.js and video.js played the
top rung in silence, and Shaka failed for good.

**Cause.** Only a seal says which tracks a match has. Without one the edge made up a single variant, and players never read a
master again.

**Fix.** The master is held until the first seal, as the media playlist is, and then gets 503 with `Retry-After`.

**Test.** `stale_copies.a_master_playlist_waits_for_the_first_segment`.
