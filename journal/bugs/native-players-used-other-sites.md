# VLC and mpv depended on sites that were not theirs

**Found by** a model tester. When another site went silent, VLC stood still for 34 s of 40, and mpv had no picture after 37 s.

**Cause.** They take redundant variants for more renditions, and never fail over to them. Only FFmpeg and Chromium's own player were known for that.

**Fix.** VLC, mpv and GStreamer also get one URL. `player_quirks` now holds every rule that goes by the player.

**Test.** The count of variants by user agent in `tests/encoder/test_tracks.py`.
