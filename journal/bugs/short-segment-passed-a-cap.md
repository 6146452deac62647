# A short first segment made a package pass its cap

**Found by** the model that tested bills. After a first segment of 0.4 s, a cap of 10 s ran for 48 s.

**Cause.** A stage assumed one length for every segment, and looked again only when its turn ended. A length that was up to a tenth too short was kept for good. One long segment likewise shortened a moment.

**Fix.** A turn ends by the time that has been played, and is sized by the usual length. A segment that would take a capped sponsor's turn beyond its plan begins a new stage. Each stage says by how much the turn before it overran, and caps count that.

**Wrong at first.** I let a turn's short segments make room for its long ones. Seed 58 had a viewer join between them, who got 30,089 ms of a cap of 30 s.

**Open.** A segment in parts is shown before its length is known, so one that is longer than the last four can pass a cap by the difference. `packages.known_issue_an_open_segment_that_runs_long_passes_a_cap` shows that.
Planning every open segment as 2.5 or 3 s long made that test pass, and was undone. It ends every capped turn a segment early, for all viewers, and each such turn uses one of the 400 stages that a package remembers. It is also no guarantee, since nothing bounds an open segment's length. Only the time on screen is too long: the bill counts segments.

Three more ways were worked through by reading, and none was built.

| Option | Verdict |
|---|---|
| End the sponsor's turn part by part | A segment has one sponsor and one receipt, and its seal fixes the rotation when it opens. A change in mid-segment needs new bands from a part with no key frame, and every edge must agree on that part. |
| Plan an open segment as long as a stated `max_segment_s` | It is the attempt above, for those matches. With `max_segment_s` of 6, a turn of 10 s would end after 6 s, so 400 stages would last 40 minutes. Sessions older than that lose every capped sponsor. |
| Have each stage hold back `max_segment_s` less the usual length from every cap | It uses no more stages. But a cap of whole turns loses its last one, and a cap of one turn is never shown, unless every turn is shortened. Edges of 0.6.0 would also choose other sponsors. |

The last two do nothing for a match that states no `max_segment_s`, and nothing holds an encoder to one. Any rule must decide at a segment's opening, when one that will run long looks like any other. So it either lets that one pass the cap, or holds time back from every viewer who nears the cap.

**Test.** `packages.a_cap_is_in_played_time_however_long_the_segments_turn_out` and `packages.a_moment_lasts_its_time_after_one_odd_segment`.
