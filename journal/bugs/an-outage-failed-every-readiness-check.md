# When no site had the feed, the balancer dropped every edge

**Found by** the tester who checked a record of requests, a model.

**How it showed.** Two origins paused for 3 s. HAProxy marked all edges down and answered 503, and every ffmpeg behind it quit. At an edge's own URL, ffmpeg played on.

**Cause.** `/readyz` failed on any edge that lacked the feed, even when no other had it.

**Fix.** An edge that hears that the other sites lack the feed too stays ready. Its `/healthz` still fails.

**Test.** `test_edges_stay_ready_while_no_site_has_the_feed`, in `tests/operating/test_room.py`.
