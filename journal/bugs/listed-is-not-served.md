# Some players still skip, or do not start

**Open.**

**Found by** the models that tested playback and where features meet.

| Trigger | What was seen | What was tried |
|---|---|---|
| Shaka starts in parts | It skips a segment. | In ten starts it played without a jump. Each time it first fetched three earlier segments out of order, to look for captions, which a record of its requests would show as a skip. |
| Protected video has its sound in the same files | dash.js does not start. | It is denied the key system. On a blank page, Chromium denies a request that names both codecs as video, and grants one with the picture's alone. Shaka plays the same manifest. |

## The players' own faults

These were played from ffmpeg's own files, on two ports of a plain file server, with no Touchline program running. Each was played once, unless the row says otherwise.

| Player | Trigger | What it did |
|---|---|---|
| Shaka 5.3 | The first server fails, with subtitles on | The picture moved to the second, and the subtitles stopped. |
| Shaka | One commentary is in the video's files, and one in its own | It failed with error 3014. |
| hls.js 1.7 | The first server fails, with subtitles on | It missed a cue in one play of three. |
| hls.js | Each listed server fails once | It stopped, although the first was back. |
| hls.js | The top rendition fails for 6 s | It was still on the lower one 22 s later. |
| video.js 8.24 | The master gets one 503 | It never asked again. |
| video.js | The chosen commentary fails at the first server | It went back to the first commentary. |
| dash.js 5.3 | The first server fails | It took segments from the second, and never the manifest. |
| ffmpeg 5.1 | A manifest has two periods | It played only one. |
