# After edges restarted in turn, nginx answered 502 while all were healthy

**Found by** the model that tested at full size.

**How it showed.** Every new segment failed for 4.3 s.

**Cause.** One failure bars a server for 10 s, and nginx asks none once all are barred.

**Fix.** Every edge is also a backup with `max_fails=0`.

**Test.** `nginx_cache.asks_one_edge_of_each_site_and_none_that_is_removed`.
