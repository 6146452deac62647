# An ad that was shown whole was void after a change of edge and a pause

**Found by** the model that tested the third fix for [an ad's tail](tail-of-an-ad-was-counted.md). Release 0.6.0 counted it.

**How it showed.** A viewer took one segment of an ad from a second edge, paused for 16 s, and went on at the first. Only the start was counted.

**Cause.** The first edge asked the replicas whether another had held a lease in the last 10 s, and took their "no" for a skip.

**Fix.** Edges [share the set of segments that were sent](../which-segments-a-session-has-had.md). Replicas keep it for 30 minutes, and an edge that finds nothing there believes the viewer.

**Test.** `past_break.a_pause_of_any_length_after_a_change_of_edge_loses_nothing`.
