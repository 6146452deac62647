# With the manual's settings, hls.js stalled in parts

**Found by** the tester of playback, a model.

**Cause.** The settings took `_HLS_msn` and `_HLS_part` out of every reload, so hls.js learnt of parts too late.

**Fix.** They leave a reload of parts as it is. In one run of 50 s, three players with the old settings stalled one to three times, and were 2.7 to 4.6 s behind. One with the new ones never stalled, and was 2.2 s behind.

**Cost.** In parts, a stopped encoder looks like a silent site. Through an outage of 12 s, hls.js reported six time-outs, and the manual's handler started it again.

**Test.** None plays these settings in parts.
