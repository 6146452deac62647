# A lost segment dropped confirmed subtitles

**Found by** the model that tested connectors.

**How it showed.** After one segment of video was lost, cues that had been sent over 12 s ahead never came.

**Cause.** Every break in the video was taken for a restart of the encoder.

**Fix.** Only timestamps that go back are a restart. Cues that are dropped then, or with lost video, are listed in the status.

**Test.** `Subtitles.a_lost_segment_costs_only_its_own_cues_and_those_are_listed`.
