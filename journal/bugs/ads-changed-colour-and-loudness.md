# Ads changed colour, or were quieter than the match

**Found by** the model that tested connectors. An HD ad with no colour tags showed YUV 141, 87, 63 for 127, 95, 67. The model that followed up other finds had a Matroska ad refused because its timestamps began at 10 s.

**Cause.** Ads had rules of their own. ffmpeg took an untagged picture for BT.601, and every ad was converted to BT.709, although it is decoded under the match's headers. Loudness was measured in stereo and then mixed to mono.
Only two mono streams were heard, and unusual layouts were not read. Matroska's tag for a stream's end was taken for its length.

**Fix.** Ads and `ingest` share one rule for a picture's matrix, and an ad is converted to each rendition's own matrix and range. Every channel is mixed as `ingest` mixes it, and measured as it will be heard.

**Wrong at first.** Six labelled mono streams were taken for pairs, which put the speech on the left. The tester of this fix, a model, found that, and `Creatives.SilentOnesAndThoseWithAStreamForEachChannelPlay` shows it.

**Tests.** `Creatives.HaveTheMatchsColoursHoweverEitherIsTagged` and `AreAsLoudAsTheMatchWhateverTheirChannels`.
