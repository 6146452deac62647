# An ad whose start was blacked out at another edge was billed

**Found by** a tester, a model, that checked its record of requests against the promises.

**How it showed.** Ten viewers' requests went to two edges in turn. One sent a slate for an ad's first segment, and the blackout was lifted. All ten were billed for the first and third quartiles and the completion.

**Cause.** The other edge had heard the first one's [claim](../which-segments-a-session-has-had.md), so it saw no gap and asked nobody. It then wrote the claimed segments down as shown.
Shown outranks missed, because a viewer may fetch a segment again, so the report of the slate changed nothing when it came.

**Fix.** What is presumed is kept and shared apart from what was shown, and a miss outranks it. A segment with an event waits for one round if its ad rests on the claim of an edge that is still heard from.

**Cost.** It was not timed. A viewer whose requests go to several edges waits for up to five more rounds in an ad, each for at most 400 ms. If a round is not answered by then, the event counts.

**Test.** `slates.an_ad_that_began_with_one_at_another_edge_earns_nothing_in_spite_of_that_edges_claim`.
