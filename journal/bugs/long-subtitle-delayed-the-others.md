# A long subtitle delayed those under it

**Found by** the model that tested connectors.

**How it showed.** Under a caption of 14 s, lines of speech came 2 to 6 s late.

**Cause.** Lateness was inferred from the last cues of two lists, which need not be the same cue.

**Fix.** The source stores how far its last late cue was moved.

**Test.** `Subtitles.a_long_cue_does_not_delay_those_under_it`.
