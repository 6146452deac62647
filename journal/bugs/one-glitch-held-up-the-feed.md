# One glitched tracking frame held up the whole feed

**Found by** a model that read the code, and then shown in a simulation.

**How it showed.** A frame with a position of 9999, a null `y`, one player twice, or two stray players that made it look measured from a corner got its batch 400.
Events have no gaps, so the goal in that batch, and all after it, waited until somebody edited the frame.

**Cause.** Checks that were meant for a feed in the wrong units judged each frame alone.

| Option | Why not, or why |
|---|---|
| Accept every frame, and show the sound ones | A feed in centimetres would be confirmed and never shown. |
| Refuse a batch only if it has no sound frame | Many feeds post one frame at a time. |
| **Refuse it only if the 250 events before it have none either** | Chosen. The event head keeps the last sound frame's `seq`. |

The frame is stored, so `seq` has no gap and a repeat is known. The tracker reads it with the same code, and passes over it. The answer and the log name it.
A feed that changes its units in mid-match is refused after 250 events, which is 10 s of tracking at 25 a second.

**Tests.** `Events.ATrackersGlitchHoldsUpNothingAndIsReported`, and `football.a_glitch_among_sound_frames_keeps_its_place_and_moves_nobody`.
