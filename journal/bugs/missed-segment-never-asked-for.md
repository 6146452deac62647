# With many live matches, a site that missed a segment never asked for it

**Found by** the origins tester, a model.

**How it showed.** 320 matches were live, one of them with 8 MB segments, and an origin was killed. About a quarter of the
matches stopped for good at the site that it had fed, which stayed healthy. With 170 matches it did not show.

**Cause.** An edge gives a large base time to arrive before it asks, counted from the oldest heartbeat that it cannot match. It
kept only the newest 128 of those. Every seal brings a heartbeat, so when 128 came within that time, the wait never grew.

**Fix.** When the list is full, a sender's newest heartbeat makes room, and its oldest stays.

**Options.** Dropping from the middle can lose the first heartbeat of a site peer, from which the wait is counted. A longer list
only moves the threshold.

**Test.** `listing.a_missed_segment_is_asked_for_however_many_heartbeats_come`.
