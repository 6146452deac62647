# A repeated upload of subtitles was shown twice

**Found by** the model that tested connectors.

**How it showed.** A file that was sent again after 18 s showed its cue again.

**Cause.** Cues were remembered for 10 s, but late ones were taken for 30 s.

**Fix.** One horizon decides both.

**Test.** `Subtitles.a_repeat_is_known_for_as_long_as_a_late_cue_is_taken`.
