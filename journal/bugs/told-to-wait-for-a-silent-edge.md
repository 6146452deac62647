# A viewer waited 8 s for an edge that had gone silent

Partly open.

**Found by** a model that traced each late viewer of [a simulation with two lost sites](../two-sites-lost.md).

**How it showed.** One site went silent, and a second did some seconds later. Some of the second's viewers waited 7 to 8 s before they hedged.

**Cause.** Their standby was at the first site, and a silent standby looks like one with nothing to report. Their own edge had a late viewer, so it told everyone to wait for 8 s.
A player obeys that while it has a standby. Even the usual `Touchline-Wait`, of one and a half bursts, left no time to fail over.

**Fix.** Until 600 ms after a segment has come, `Touchline-Wait` ends at that moment. A viewer who has not been served by then gets a 204 with the full wait, and one who hears nothing hedges in time. Players need no change.
With 1,000 ms, 3 of 36 seeds had late video, and with 600 ms one had.

**Options, from reading.** The edge could name its silent fallbacks, so that players move their standbys. That changes the protocol, and does nothing if both sites go silent together.

**Cost.** Those who are served after the first 600 ms of a burst get one more 204.

**What remains.** An edge keeps the long wait if it is short of processor, or if a 204 for everyone would take over 1% of its link, as it can with segments of under 40 KB.

**Tests.** `seats.a_viewer_at_the_live_edge_is_not_told_to_wait_so_long_that_it_could_not_fail_over` and `restless_crowd.nor_when_a_second_is`.
