# `ingest` made an audio description everyone's commentary

**Found by** the tester of sources, a model, with MPEG-TS whose first English stream was flagged for the visually impaired.

**Cause.** A stream of sound was known only by its language, from the demuxer to the init.

**Fix.** A `sound_label` has a language and a role. The role comes from FFmpeg's disposition, from an HLS tag or from a DASH manifest. It goes to the origins in the init's `kind` box, which they already read, so one path serves whole segments and parts.
A source that reconnects or changes its programme map is matched by both. The programme map had a copy of that matching, which has gone.

**Option,** by reading. FFmpeg's muxer writes `kind` from a disposition, but has none for clearer speech.

**Tests.** `test_ingest_carries_an_audio_description…`, which replaces an expected failure, and `Commentaries.KeepTheirRoles…`.
