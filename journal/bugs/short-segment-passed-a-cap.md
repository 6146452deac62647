# A short first segment made a package pass its cap

**Found by** the model that tested bills. After a first segment of 0.4 s, a cap of 10 s ran for 48 s.

**Cause.** A stage assumed one length for every segment, and looked again only when its turn ended. A length that was up to a tenth too short was kept for good. One long segment likewise shortened a moment.

**Fix.** A turn ends by the time that has been played, and is sized by the usual length. A segment that would take a capped sponsor's turn beyond its plan begins a new stage. Each stage says by how much the turn before it overran, and caps count that.

**Wrong at first.** I let a turn's short segments make room for its long ones. Seed 58 had a viewer join between them, who got 30,089 ms of a cap of 30 s.

**Open.** A segment in parts is shown before its length is known, so one that is longer than the last four can pass a cap by the difference. `packages.known_issue_an_open_segment_that_runs_long_passes_a_cap` shows that.
Planning every open segment as 2.5 or 3 s long made that test pass, and was undone. It ends every capped turn a segment early, for all viewers, and each such turn uses one of the 400 stages that a package remembers. It is also no guarantee, since nothing bounds an open segment's length. Only the time on screen is too long: the bill counts segments.

**Test.** `packages.a_cap_is_in_played_time_however_long_the_segments_turn_out` and `packages.a_moment_lasts_its_time_after_one_odd_segment`.
