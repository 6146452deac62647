# What is listed cannot always be fetched, or changes

**Open.** No fix has been tried.

**Found by** the models that tested viewing, playback, protocols and where features meet.

| Trigger | What happens | Cause |
|---|---|---|
| A rendition or commentary starts late | Players cannot go back to before it. | Nothing stands in for a track before it existed. |
| The last encoder lacks a track | The whole replay lacks it. | Only the newest seal's tracks are offered. |
| A long playlist is open as the match ends | It gains 30 segments at its head. | The window's margin ends with the match. |
| ffmpeg opens `manifest.mpd?start=` in a session that has played | It gets the live edge. | The edge takes it for a reload. |
| Shaka opens `master.m3u8?start=` in a live match | It skips 5 s. | The list begins exactly at the start. |
| The archive has a gap | DASH lists the lost segments. | `write_timeline` ignores gaps. |
| A player at the CDN is away for 30 s, or the encoder for 60 s | Listed URLs change, or get 403. | They live in the viewer's slot, and expire by the clock. |
| A key service uses a key id again | Earlier segments do not decode. | An init's URL names the key id and not the IV. |
| A player adds CMCD to URLs signed by `hmac-sha256` | The CDN refuses it. | That signature covers every parameter. |
| A new DASH period has fewer renditions; or Shaka starts in parts | Shaka freezes, or skips a segment. | Not traced. |
| Protected video has its sound in the same files | dash.js does not start. | Not confirmed. |
| The manual's hls.js settings, with parts | It stalls, and plays 2 s later. | They strip `_HLS_part`. |

**Fix to try.** One function should decide both what is listed and what is served, from the seals and the URL alone.

**Test.** Expected failures in `tests/known_issues/test_listings.py`, `dash_test.cpp` and `cdn_urls_test.cpp` show the first four, the gap and the signature.
