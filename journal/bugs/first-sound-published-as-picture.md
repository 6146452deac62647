# A first segment of sound was published as picture, and the sound was then lost

**Found by** a model, with Shaka Packager's low-latency DASH.

**How it showed.** Segment 0 of the picture was AAC under the H.264 init. In a replay of that order, the sound was silent from segment 3 on.

**Cause.** Both tracks had the same id and timescale, so the sound's boxes fitted either init. The manifest counted from 1 and the files from 0, so it named neither first segment. They were then
paired with the inits in the order of arrival. By the code, the wrong run then kept a claim to the sound's names, so each later segment waited 3 s for a playlist to settle it, and came too late.

**Fix.**

- The samples say what they are. H.264 and HEVC are units whose lengths add up to the `mdat` box exactly. Samples that are not that, cannot begin AV1 or VP9, and have no delta frame fit no picture's init.
- Content cannot tell two commentaries apart. So a first segment also goes with the init that is listed for the next name in its series.
- A run that has stopped puts no segment in doubt.

| Option | Why not |
|---|---|
| Take a segment with no delta frames for sound | Trick play has none, and a packager may leave the flags in the init. |
| Compare names with the manifest's templates alone | The manifest can come after the segment, or not at all. |
| Accept lengths of one byte as proof of pictures | Silence repeats a few bytes, and could add up by chance. |

**Tests.** `Packager.SoundThatOvertakesThePictureIsNotTakenForIt`, `Packager.WhoseManifestStartsAfterItsFirstFilesHasEachPublishedWithItsOwnInit` (both seeded) and `SampleKind`. Shaka Packager
itself published two renditions and two commentaries rightly, once each as low-latency DASH, DASH with `$Time$` and HLS.
