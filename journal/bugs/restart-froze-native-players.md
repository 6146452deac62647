# An encoder's restart stopped GStreamer, VLC and mpv for 17 to 37 s

**Found by** the players tester, a model.

**Cause.** Viewers got the new encoder's own timestamps, which went backwards behind an `EXT-X-DISCONTINUITY`. That is valid HLS,
and these players handle it badly.

**Fix.** A match has [one timeline](../one-timeline.md).

**Tests.** `tests/origin/timeline_test.cpp`, `tests/media/retiming_test.cpp` and `tests/takeover`. With release 0.5.0 the last
fails, as VLC never plays on.
