# Viewers starved beside edges with room

**Found by** the model that tested crowds.

**How it showed.** Two of six full sites were killed in mid-burst. One edge kept 60 viewers on a link for 47, and 13 still had no video a minute later.

**Cause.** A move waited for a late viewer to catch up. On an overfull edge it never did, and the rebalancer counted it as gone.

**Fix.** A move waits only for a request that can still be on time where it is. A viewer who is being moved is [seated](../seats.md) last. One who is left behind at an edge that is past its reserve counts as displaced, so it may use another edge's reserve.
The tester's script then ended with 46, 46, 46 and 42 viewers, and none late. Its longest wait was 2,269 ms, of the 2,300 allowed.

**Test.** `moves.one_does_not_wait_for_a_late_viewer_to_catch_up`.
