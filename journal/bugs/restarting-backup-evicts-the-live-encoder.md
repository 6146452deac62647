# A backup that kept restarting cost the live encoder a segment, and then its languages

**Found by** the ingest tester, a model.

**How it showed.** After 12 starts of a backup with four tracks, the healthy encoder got 412 and lost a segment. After
16 the master playlist had no languages.

**Cause.** Each start of `ingest` has a new folder. The origins keep 48 inits and 64 playlists, and forgot the oldest,
which were those of the encoder that had been live all along. `ingest` answered 412 with its inits, but not with the
segment.

**Fix.** Inits, playlists and runs are forgotten by one rule, which spares what the live ladder or a running backup
uses. `ingest` keeps a file until it is answered, and sends it again after a 412.

**Tests.** `Ladder.ABackupThatKeepsRestartingTakesNothingFromTheLiveEncoder`.
