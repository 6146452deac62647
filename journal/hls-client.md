# `ingest` follows HLS playlists itself

**Problem.** FFmpeg 5.1's HLS demuxer reads all of a playlist's segments as one stream of bytes, and says little of what it does. That was behind
[garbage after a new init](bugs/new-init-in-an-hls-source.md), [a hang at new numbers](bugs/renumbered-hls-source-hangs-ingest.md),
[false ends](bugs/outage-ends-a-recorded-playlist.md), [early goals](bugs/polled-input-dated-late.md) and [unreported cues](bugs/losses-that-ingest-did-not-report.md).
Each fix had added another guess from outside.

| Option | Outcome |
|---|---|
| Watch FFmpeg, and exit when it is lost | Built in commit adf89d3, and reverted. At best it stops, where it should play on. |
| Hand FFmpeg rewritten playlists that end at each break | Rejected on paper. It needs the same parser, and picture and sound can break at different segments, so it needs the same merge too. |
| A later FFmpeg | Debian 12 has none. |
| **Poll and download ourselves, and give FFmpeg only segments** | Chosen. Protocols, containers and the cipher are still the libraries'. |

`playlist_follower` decides what to fetch, and has no input or output, so it is simulated. `hls_fetcher` downloads, `hls_rendition` demultiplexes, and `hls_source` merges.

- **An fMP4 segment is opened as a whole file** with its init. The decoder is kept while segments follow each other, so open groups of pictures and sound have no seam.
  MPEG-TS keeps one demuxer, because a frame may span two segments.
- **Each rendition has a thread.** It also has a connection that libcurl keeps. FFmpeg's public interface cannot reuse one, and
  with a handshake for each file we [fell behind a far server](bugs/far-hls-server-outran-ingest.md).
- **Only the chosen variant is fetched.** It is chosen by the master's `RESOLUTION` and `BANDWIDTH`, where FFmpeg probed them all.

We played 12 forms of HLS recording through release 0.5.0 and the new client, among them B-frames, open groups, Opus, byte ranges and a wrap of the timestamps.
The frames and the sound were the same. The old one wrongly reported further audio streams in four, and missed subtitles in one. The new one logged decoding errors for
segments that do not start with a key frame, since each is probed. Probing MP4 now decodes only key frames.

**Lost.** FFmpeg could undo `SAMPLE-AES` with a key in the clear. That is now refused, by name.
