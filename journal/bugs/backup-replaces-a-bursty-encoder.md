# A backup unseated a healthy encoder whose source comes in bursts

**Found by** the clients tester, a model.

**How it showed.** Two `touchline ingest` read one HLS source of 6 s segments. The backup went on air with no fault,
and viewers saw up to 28 s again.

**Cause.** An encoder counted as stopped after 4.5 s of silence, though it had just delivered 6 s. The backup then
started from its oldest staged segment.

**Fix.** Silence is allowed for as long as the last burst plays, up to 10 s. A backup that states capture times has
its backlog dropped as far as the live encoder had got.

**A backup that is always behind** still repeated its lead at a takeover: 6 s of picture for one that was 7 s late. That was first
left open. Such a backup's segment arrives 7 s after the live one's, and says that it was filmed at the same time. An on-time backup
that was started 7 s later sends the same requests at the same moments, if its clock is 7 s slow or its delay is overstated by as much.

| Option | The backup is behind | Its times are wrong |
|---|---|---|
| Go by arrival | Repeats its lead | Right |
| Go by the stated times | Right | Loses the error. With a clock that is an hour slow, there is no video for an hour. |
| The same, up to 30 s (chosen) | Right | Loses the error, if that is under 30 s |
| Compare pictures | Right, unless they are still | Right. Not built: origins would decode both encoders all the time. |

The stated times already decide which events a segment shows, and an operator who states them rightly should get the right result.
So a standby's segment is dropped if its own time says that the live encoder has brought its picture. `Touchline-Delay` counts as a
statement too. A backup that states nothing is still judged by arrival, and a restarted encoder is never held back.

**What remains.** Segments begin at key frames, so two encoders that cut at different frames cannot join exactly. Up to 0.5 s is
repeated so that at most 1.5 s is lost. To repeat nothing would lose up to a whole segment, which
[was a bug too](takeover-gap-with-long-segments.md), so the cure is for both encoders to cut alike.
`Takeover.KnownIssueABackupThatCutsAtOtherFramesRepeatsNoPicture` is an expected failure.

**Tests.** `Ladder.AnEncoderThatDeliversInBurstsIsNotReplacedBetweenThem`,
`Takeover.ByABackupWithABacklogRepeatsNothing`, `LateTakeover` and `Takeover.ByABackupWhoseClockIsAnHourSlowLosesNoPicture`.
