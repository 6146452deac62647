# Browsers started with a playlist of two target durations

**Found by** a model tester. Any agent that began with `Mozilla/` got 12 s with a target of 6 s, where HLS wants three targets.

**Cause.** video.js starts three target durations behind whatever it is told, and only six segments earn a new session receipts. So a
browser's playlists began at the first of those.

| Option | Outcome |
|---|---|
| List everything | video.js shows three segments that earn nothing. |
| Give receipts further back | It weakens the stated limit on what a member can earn by joining again. |
| A target of 2 s for `touchline ingest` | Players would hold 6 s, and a takeover takes 4.5 s or more. |
| **A target of two segments for `touchline ingest`** | Three targets are exactly the six segments, so nothing is cut. Chosen, through `Touchline-Target-Duration`. |

Other encoders keep room for two missed key frames. Their playlists are now cut only for a page's script, and never for a
browser's or a television's own player, or in parts. Such a playlist grows, and loses no segment until it has 30.

**Tests.** `playlists.only_real_video_with_no_stated_limit_gets_room_for_a_late_cut`, and `tests/encoder/test_master.py`.
