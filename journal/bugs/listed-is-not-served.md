# Some players still skip, or do not start

**Open.**

**Found by** the models that tested playback and where features meet.

| Trigger | What was seen | What was tried |
|---|---|---|
| Shaka starts in parts | It skips a segment. | In ten starts it played without a jump. Each time it first fetched three earlier segments out of order, to look for captions, which a record of its requests would show as a skip. |
| GStreamer plays through an encoder's restart | `hlsdemux` once froze, and `hlsdemux2` once stood for 26 s. | Through nine restarts, each of which lost 3 s of the feed, neither froze. They stood for at most 5.2 s and 8.2 s. Later, eight of the old one played through six restarts on busy cores, with outages of up to 8 s, a ladder and two commentaries, but with no screen. All 48 times, both picture and sound were back at their full rates. |
| VLC plays through a change of encoder | It skips half a second that it was sent. | It did so five times in those nine restarts, and logged that its clock came too late, as it does [when it has too little in hand](vlc-stuttered-from-kick-off.md). Each outage takes from what it has in hand, and no playlist can give that back. With [that fix](vlc-stuttered-from-kick-off.md), it skipped nothing in three takeovers by a twin on busy cores, one of them in parts. Before it, it had skipped in three of three. |
| Protected video has its sound in the same files | dash.js does not start. | It is denied the key system. On a blank page, Chromium denies a request that names both codecs as video, and grants one with the picture's alone. Shaka plays the same manifest. dash.js gives the key system and the source buffer the same string, and the buffer needs both codecs, so no manifest can mend it. The manual's code takes the sound's codec out of that request, and it then plays. |

## The players' own faults

These were played from ffmpeg's own files, on two ports of a plain file server, with no Touchline program running. Each was played once, unless the row says otherwise.

| Player | Trigger | What it did |
|---|---|---|
| Shaka 5.3 | The first server fails, with subtitles on | The picture moved to the second, and the subtitles stopped. |
| Shaka | One commentary is in the video's files, and one in its own | It failed with error 3014. |
| Shaka | Live DASH is so young that it starts at about 0 s | It stopped at 11.9 s, in two plays of four. |
| Shaka | Playlists with parts state a discontinuity sequence of 1 | It showed no subtitles. Without the tag, it showed them all. |
| hls.js 1.7 | Each listed server fails once | It stopped, although the first was back. |
| hls.js | The top rendition fails for 6 s | It was still on the lower one 22 s later. |
| video.js 8.24 | The master gets one 503 | It never asked again. |
| video.js | The chosen commentary fails at the first server | It went back to the first commentary. |
| dash.js 5.3 | The first server fails | It took segments from the second, and never the manifest. |
| ffmpeg 5.1 | A manifest has two periods | It played only one. |

Three faults in parts did not show from plain files of a picture alone. Shaka dropped no frames while a server was down, hls.js lost only 0.3 s as it changed server, and video.js's 21 stalls each lasted at most 0.12 s.
