# The built-in match's video

**Problem.** `touchline up` needs endless real video in which the ball follows the tracking, at a few KB a segment and
little CPU.

**Choice.** The match is a seeded simulation in 20 ms steps. The events come from one copy and the picture from a
second, so the encoder can run a segment ahead of the feed and still agree with it. Frames go down a socket to one
long-lived ffmpeg, which sends fragments back. I did not build the two alternatives. A looped clip needs its timestamps
rewritten and repeats the match, and one ffmpeg a segment pays its start-up every 2 s.

Sixty seconds at 640×360, one run each, with CPU for drawing and encoding together:

| Variant | Bytes a segment | CPU, of one core |
|---|---|---|
| `veryfast`, CRF 30, 25 frames a second | 16,742 | 4.4% |
| `superfast`, CRF 30 | 19,902 | 4.0% |
| `veryfast`, CRF 30, 12.5 frames a second | 15,144 | 2.4% |
| **`veryfast`, CRF 36** | **10,710** | **5.5%** |
| `veryfast`, CRF 30, ball only | 4,551 | 3.6% |

I expected half the frame rate to save far more than a tenth: the bytes go on where the players move to, not on how
often. Ball only is the smallest, but with the players a viewer can check the radar against the picture, so I accepted
11 KB. CRF 38 left smears behind the players in a screenshot.

In Chromium, the ball in the picture and the ball on the radar were 0.1 to 0.4 m apart as each of five segments began.

A restarted feed begins its timestamps again, and the origin marks a discontinuity. The score carries on, since it comes
from the stored events; the movement starts again from the kickoff.
