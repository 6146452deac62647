# `ingest` lost or moved subtitles at an HLS discontinuity

**Found by** the model that tested connectors.

**How it showed.** The first file of cues after a discontinuity was lost, or shown up to 16 s from its picture.

**Cause.** A file got the shift of whichever picture it was read with, which could be on the other side of the jump.

**Fix.** Each file keeps its discontinuity sequence number. An early one waits for its pictures, and a late one is moved by the jump.

**Test.** `SubtitleQueue.EachCueKeepsItsPlace…`. The count of discontinuities [has since been replaced](subtitles-moved-at-a-jump.md).
