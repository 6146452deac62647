# A backup unseated a healthy encoder whose source comes in bursts

Partly open. **Found by** the clients tester, a model.

**How it showed.** Two `touchline ingest` read one HLS source of 6 s segments. The backup went on air with no fault,
and viewers saw up to 28 s again.

**Cause.** An encoder counted as stopped after 4.5 s of silence, though it had just delivered 6 s. The backup then
started from its oldest staged segment.

**Fix.** Silence is allowed for as long as the last burst plays, up to 10 s. A backup that states capture times has
its backlog dropped as far as the live encoder had got.

**What remains.** A backup that is always behind repeats its lead at a real takeover, or when the source ends
(`Takeover.KnownIssueABackupThatIsAlwaysBehindRepeatsThePicture`). The origins cannot know that it is behind. In that test the backup's
segment n arrives 7 s after the live one's, and says that it was filmed at the same time. An on-time backup that was started 7 s later sends the same requests at the
same moments, if its clock is 7 s slow or its delay is overstated by as much, and the manual says that too high a delay is safe. Dropping three segments is right for the
first, and loses 6 s of the match for the second. Media timestamps do not decide it, since each encoder counts from its own start. Only the pictures differ, and the
origins decode none. Of the two errors, they choose the one that loses nothing.

**Tests.** `Ladder.AnEncoderThatDeliversInBurstsIsNotReplacedBetweenThem` and
`Takeover.ByABackupWithABacklogRepeatsNothing`.
