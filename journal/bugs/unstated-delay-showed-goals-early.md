# Goals came before their picture unless the operator had stated a delay

**Found by** a model that listed the known bugs from the manual, which had it as a limit.

**How it showed.** An encoder that stated nothing was taken to be 350 ms from the camera, and a live input of `ingest` 1 s. A satellite or a contribution encoder takes longer, so with default settings the score changed before the goal was seen.

**Cause.** Arrivals cannot show a constant delay, and the guess was the least that is plausible. Promise 1 needs the most.

| Option | Why not, or why |
|---|---|
| Refuse video until a delay is stated | ffmpeg ignores refusals, so a forgotten option would be a black screen. |
| Raise the two defaults | A takeover compares the encoders' times. Beside one that states its delay, a backup that does not would seem 10 s behind, and that much picture would be lost. |
| **A margin of 10 s, taken off only as a segment is sealed** | Chosen. Encoders are still compared by the best guess. |

**Fix.** `ingest` says that its capture times are a guess with `Touchline-Delay-Unknown`, which older origins ignore. Any statement of the delay removes the margin. Stating 0 for the first time used to count as no change, and now counts.

The margin adds to the 10 s that are allowed for a queue at the start. So the queue of 15 s in [that simulation](fast-clock-shows-events-late.md), and one that drains too slowly to be seen, no longer put own times ahead.

**Cost.** Until the delay is stated, events show 10 s later than they did.

**What cannot be mended.** A path of over 10 s that nobody states, or one that grows beyond what was stated, sends the same bytes at the same moments as a shorter one.

**Tests.** `Encoder.ADelayThatNobodyHasStated…`, the last two cases of `SlowStart`, and `test_a_camera_may_be_far_away…`. Tests that measure how closely own times follow the picture now state the old default, or expect the margin, with their bounds unchanged.
