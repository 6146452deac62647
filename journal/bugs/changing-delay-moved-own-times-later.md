# Under `hls/`, a delay that stepped, grew or drained put goals before their picture

**Found by** the tester of the known leads, a model.

**How it showed.** Own times ran ahead by 3,750 ms after a step of 4 s, by 1,351 ms and growing when the delay grew by
5% of real time, and by up to 2,502 ms while a backlog drained by 150 ms a segment.

**Cause.** The origin guessed. It took a steady step for a pause of the source, a slow rise for a slow clock, and a
gain of under 200 ms for a settled start. A queue looks the same in each case.

**Fix.** Only a stated time moves own times later: the encoder's `Touchline-Captured`, or the operator's `PUT /delay`.
Any other rise is reported as lag. A start is held, and then dated early, for as long as segments gain over 1/64 of
their length, which no real clock does.

**What it costs.** Events from plain ffmpeg stay late after a pause that leaves no hole in its timestamps, or as its
clock loses time, until the operator clears the lag. Jitter can hold a start for one more segment. A backlog that
drains by under 1.6% of real time is, like any constant delay, something that the origin cannot see.

**Tests.** `Encoder.AStepInTheDelayIsReportedAndNotTakenForAPause`,
`Encoder.ADelayThatGrowsSlowlyIsReportedAndNotTakenForDrift` and `SlowStart`.
