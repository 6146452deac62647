# The browser player: a loader that hides failures from hls.js

**Problem.** hls.js learns of a segment by a held playlist request, and a frozen site looks exactly like a late encoder
to that. It also forgets redirects, so it cannot be moved, and skips a segment after repeated errors.

**Options**, in headless Chromium against real clusters of four or six sites, with the serving site frozen by SIGSTOP:

| Player | Behind publishing | What the freeze did |
|---|---|---|
| hls.js as it comes, on the redundant variants | 4.8 s | No skip, but the picture stalled for 23 s. A killed site cost nothing. |
| The same with 2.6 s timeouts and no retry | 4.9 to 5.0 s | No stall in two runs; its three-segment buffer hid the wait |
| **Our loader** | 2.2 s, joining at kickoff; up to about 4 s otherwise | The late segment came 664 ms after publishing (1,262 ms with the first fallback frozen too). No stall. |
| ffmpeg | | It hung for the 100 s that I watched. With the site killed it exited with status 0. |

Settings alone do better than I expected, and the docs give them. But by their own terms they notice silence only after
more than a segment, leave a healthy site when the encoder is late, and fail on a link that needs over 2.6 s for a
segment. The loader asks for the next *segment* with `wait`, as a native player does, keeps the bytes, and only then
reads the playlist, which is never held. hls.js sees one address that never fails. With the encoder stopped for 7 s the
player stayed at its site. A killed site made one segment 55 ms late, and a drained one 49 ms.

The playlist request carries `movable=1`, because an edge otherwise takes any reader of playlists for a stock player and
never moves it.

## What failed

- **A join at kickoff stalled for 600 ms** when two sites froze. With one segment listed, hls.js started at once and so
  had no buffer, ever after. It now waits for two (`initialLiveManifestSize`); the same run then had no stall.
- **A pause of 100 s skipped from segment 25 to 75.** hls.js stopped fetching at 30 s of buffer, and the playlist's minute
  moved past it. Listing all five minutes would make every reload larger than a segment, so the player buffers five
  minutes instead. The same pause then played 10 to 64 unbroken.
- **Under load, first run:** four players beside 4,000 rehearsed viewers on four machines, with their site frozen for 15 s,
  while other work held the host's load average near 850. Three played 20 segments in order, the latest 1,704 ms after
  publishing. The fourth never left its first segment; my page had put it off screen, where Chromium does not autoplay.
  The rehearsal counted 2,451 late segments, all before the freeze, with the nodes starved of CPU. **Second run**, with all
  four on screen and the load average falling from 210 to 103: all played 20 in order, the latest at 785 ms, no stall,
  and the rehearsal had no violation.

## Playlists

Each initialisation segment is named by its hash from the start. A bare `init.mp4` that means "the newest" would hand the
wrong one to a player that is three segments behind when an encoder restarts. The target duration is worked out from the
listed segments only: at first it used all that a node held, so two nodes could give different text.

ffmpeg 5.1 decoded the same 250 frames through an edge as from the encoder's own files. Across a discontinuity it lost
20 of 120 frames, in a local playlist with none of our boxes in it, so that one is ffmpeg's.
