# `ingest` dropped parts of a source without a word, or with the wrong one

**Found by** testers of sources and of the service, both models, who found the first two. We then went through what FFmpeg can say of a stream or a frame.

| Source | It showed as | Now |
|---|---|---|
| Cues or subtitles in an HLS playlist | Nothing was said, since FFmpeg skips those tags | Reported |
| HEVC by Enhanced RTMP | "ffmpeg cannot decode none", or "nothing has come for 12 s" | Refused, by the codec's name |
| Opus or further tracks by Enhanced RTMP | A silent commentary, and ten log lines a second | Taken out, and reported |
| A mirror in the display matrix, or a matrix in the codec's own stream | Only the container's angle was read | All eight orientations are applied |
| A 17th track | The log said that another encoder was live | Reported |
| Coded sound in SMPTE 302M, such as Dolby E | Silence, with nothing in the status | Reported after 50 packets with no frame |
| Other angles, gamuts, matrices and transfer functions; alpha, 3D and audio description | Nothing was said | Reported |
| Dolby Vision, ICC profiles and 360-degree video | Nothing, by reading | Reported, but no test has such a file |

Enhanced RTMP is recognised in the FLV on its way to the demuxer, and not in our RTMP server, so that calls which `ingest` makes and FLV over HTTP are covered too.
To play it needs a later libavformat than Debian's 5.1, or an FLV demuxer of our own.

**Wrong guess.** One frame of each group was not mirrored, and we suspected our code. ffmpeg's `h264_metadata` filter writes the message after the key frame, so it does belong to the next.

**Tests.** `tests/encoder/test_carriage.py`, `tests/ingest/flv_filter_test.cpp`, and `test_cues_are_reported` in `tests/encoder/test_hls_sources.py`.
