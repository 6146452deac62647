# Video is lost at a stall in parts, at a takeover, and in a long outage

Open.

**Found by** models, while the encoder's uploads were built and tested.

No fix was tried. Each loss is the price of a time limit, and the reasons here are argued.

| Trigger | What is lost | Why the limit is there | Expected failure |
|---|---|---|---|
| The source stalls for 1.7 s in mid-segment | The rest of that segment | Viewers of whole segments wait for it, and must have it within 2 s. | `Parts.KnownIssueASourceThatStallsForTwoSecondsLosesNoPart` |
| A backup takes over | Its segment that came before the live encoder was missed | To keep it, the origins would always store both encoders' video. | `Takeover.KnownIssueABackupThatIsOnTimeLosesNoPicture` |
| No origin answers `ingest` for over 30 s | The older segments | Viewers would stay behind by the whole outage. | `Uploader.KnownIssueAnOutageOfAMinuteLosesNoSegment` |
