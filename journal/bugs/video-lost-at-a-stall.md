# Video is lost at a stall in parts, at a takeover, and in a long outage

**Found by** models, while the encoder's uploads were built and tested.

**A takeover** lost the backup's segment that came when the live encoder's was due, since anything within 2.5 s of the live one's last was dropped.
Keeping it had been thought to mean storing both encoders' video always. It is enough to keep one that comes in the last half second before the live one's
next is due, or later. A backup that is from 0.5 s ahead to 1.5 s behind now loses and repeats nothing, where that held from 0.5 to 2.5 s behind.
Keeping everything after the first half second would repeat a whole segment for a backup that is 0.6 s behind.
`TimelyTakeover.LosesAndRepeatsNoPicture` is the test.

**After 30 s with no origin,** `ingest` dropped segments, so that viewers would be nearer to live. But a viewer can jump to live, and nobody can get dropped
video back. It now keeps the five minutes that the origins keep, which is 375 MB at 10 Mbit/s. `Uploader.AnOutageLosesNoSegmentThatTheOriginsWouldKeep` is the test.

**A stall of 1.7 s in mid-segment** lost the rest of that segment. It has [an entry of its own](stall-closed-a-segment-short.md).
