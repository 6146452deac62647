# Parts that came 1 s late made an edge send its viewers to a full one

**Found by** the model that checked a record of clients' requests on full links.

**How it showed.** One of three full sites had been lost, and one segment's parts came 1 s late. One edge redirected up to 12 viewers to the other, where they had no video for 12 to 23 s.

**Cause.** A viewer's rate was the bytes sent, divided by the segments that had been completed. Parts added to the first and not to the second, so the rate rose within each segment, and jumped when parts moved into another period.
The edge then seemed overfull. It sent viewers on by a hint that another edge had room, and never took them off that hint.

**Fix.** Each part counts as its share of a segment when it leaves. Each viewer who is sent on takes a place off the hint.

The tester's script, which showed the bug in two runs of three, passed its one run.

**Tests.** `room.a_viewer_of_parts_costs_the_same_at_any_moment_of_a_segment` and `room.an_overfull_edge_sends_on_no_more_viewers_at_once_than_others_have_places_for`.
