# After a change of format, hls.js showed subtitles late

**Found by** the model that tested features together.

**How it showed.** After a discontinuity at 20 s, every cue was 20 s late in hls.js and in the player module.

**Cause.** Our WebVTT mapped time 0 to timestamp 0. If that equals the video's first timestamp, hls.js takes the map to be absent, and counts from the discontinuity.

**Fix.** The map pairs the same two timelines at 1 ms, where no segment starts.

**Test.** `written_webvtt.maps_a_timestamp_at_which_no_video_starts`.
