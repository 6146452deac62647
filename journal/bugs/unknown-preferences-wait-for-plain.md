# After a loss of disks, earlier viewers waited 2 s for their first plain segment

**Found by** a tester of the session store's fixes, a model.

**How it showed.** Each earlier session's first request was redirected twice, and got 503 until the edge had run for 10 s. A player that stops at a 503 never got the video.

**Cause.** A session whose choice may have been lost gets no lease. The edge took that for its own trouble, though every edge would answer alike.

**Fix.** The lease table says when the replicas have answered and the choice is in doubt. The edge then serves plain video at once.

**Tests.** `delivery.a_viewer_whose_preferences_were_lost_gets_plain_at_once_where_it_is` and `Accounts.PreferencesThatMayHaveBeenLost…`.
