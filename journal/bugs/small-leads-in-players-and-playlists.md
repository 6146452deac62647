# Leads in the player module, the playlists and `ingest`

**Found by** testers, all models, who saw each once or only read it.

| Lead | What we found | Test |
|---|---|---|
| `onConnection(false)` with one edge down, on 6 s segments | True. Fallbacks that were still within their `wait` counted as lost. They now count once they have failed, or are silent past it. | "it is not called cut off…", `patience.test.js` |
| Timestamps that stood still for 32 s left events 32 s late for good | True. The clock took it for a growing queue. A frame whose time has not moved is now ignored, so it is a gap. | `CaptureClock.CatchesUpAfterTimestampsHaveStoodStill` |
| With a large `max_segment_s`, playlists are shorter than RFC 8216 allows | True. They now list three target durations, up to the 150 s after which a segment could not be kept for as long again. | `playlists.list_three_target_durations…` |
| A 410 for an old segment stops the module | Not in a live match: hls.js passes over that segment. We had written a fix, and took it out when its test passed without it. | "plays on if segments that it needs have expired", `player_buffer.test.js` |
| A fallback that lags gives a final 400 for `_HLS_msn` | No longer: [a refusal must be confirmed](stale-copy-of-the-matches.md). | `stale_copies_test.cpp` |
| `EXT-X-MAP` changes with no discontinuity at a filled-in rendition | Meant. The timestamps go on, and HLS demands the same discontinuities in every rendition. | |
