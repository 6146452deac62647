# Subtitles were misplaced or held up where an HLS source's timestamps jumped

**Found by** the second tester of connectors, a model.

**How it showed.** After an outage longer than the playlist, the first cues were 18 s late. With playlists of unequal lengths and no `EXT-X-DISCONTINUITY-SEQUENCE`, timely cues were held for 17 s, which 0.6.0 had not done.

**Cause.** Our earlier fix matched subtitles to pictures by counting discontinuities. Two playlists need not agree on that count, and a skip or a restart has no tag at all.

**Fix.** The count has gone, with `subtitle_aligner`. The queue knows the last two runs of pictures by their timestamps, and places a cue only when it is sent. A cue that is ahead of the picture follows the picture across a jump, and is dropped if its video was lost. A cue waits only if its file may have jumped and its timestamps have gone back.

**Option,** by reasoning. Counting each follower's own breaks would fail as soon as only one playlist had an outage.

**Test.** `SubtitleQueue.EachCueKeepsItsPlace…`, which has the aligner's cases and more.
