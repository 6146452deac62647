# Real tracking gave most players a top speed of 45.0 km/h

**Found by** a tester, a model, who sent whole matches of published tracking.

**How it showed.** In SkillCorner's match, 18 of 28 players ended at exactly 45.0 km/h. Their best second with no step over 12 m/s was
28.1 to 36.6. A jogger at 10.8 km/h, whom the tracker once slides 20 m aside, got 43.0 km/h, and 70 m for 60.

**Cause.** We knew that a longer step is the tracker correcting itself, but shortened it to 45 km/h and counted it. The top speed was the highest
of a speed smoothed over 0.4 s, so one correction in a match set it. The built-in match has no corrections, and the one test of them asserted the cap.

**Fix.** A step over 12 m/s says nothing, so the player keeps the pace that he had. The top speed is the straight line covered in a second that has no
such step. The jogger now gets 10.8 km/h and 60 m.

| Option | Why not |
|---|---|
| Leave the step out of the distance too | The jogger would get 57 m, and every correction would shorten a player's total. |
| Judge every frame's step | At 25 frames a second, a sprint of 9 m/s is 12 cm a frame under the limit, which is no more than a tracker's jitter. Frames are joined into steps of at least 0.1 s. |
| Keep the whole last second, and slide over it | That is ten steps a player in a snapshot that every seal writes. Two runs, begun half a second apart, are never more than a quarter of a second off the best one. |
| Keep the places at which those runs began | Our first version did. An origin of 0.5.0 passes unknown fields on, so during an upgrade a run would span frames that it had not timed. Runs hold displacements instead. |

**What was not tried.** The fix has met only generated tracking, with slides and jitter, at 1 to 50 frames a second.

**Tests.** From "a_jump_in_the_tracking_is_no_run" on, in `tests/overlay/layers_test.cpp`.
