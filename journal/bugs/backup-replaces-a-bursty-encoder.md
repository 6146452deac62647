# A backup unseated a healthy encoder whose source comes in bursts

Partly open. **Found by** the clients tester, a model.

**How it showed.** Two `touchline ingest` read one HLS source of 6 s segments. The backup went on air with no fault,
and viewers saw up to 28 s again.

**Cause.** An encoder counted as stopped after 4.5 s of silence, though it had just delivered 6 s. The backup then
started from its oldest staged segment.

**Fix.** Silence is allowed for as long as the last burst plays, up to 10 s. A backup that states capture times has
its backlog dropped as far as the live encoder had got.

**What remains.** A backup that is always behind repeats its lead at a real takeover, or when the source ends
(`Takeover.KnownIssueABackupThatIsAlwaysBehindRepeatsThePicture`). Comparing the two hosts' capture times would lose
video when one clock is wrong, and with a polled source they differ by up to a segment.

**Tests.** `Ladder.AnEncoderThatDeliversInBurstsIsNotReplacedBetweenThem` and
`Takeover.ByABackupWithABacklogRepeatsNothing`.
