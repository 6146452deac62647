# nginx went on asking edges that had been removed

**Found by** the model that tested upgrades.

**How it showed.** After twelve edges had left, 2 of 20 segments took about 4 s at the CDN.

**Cause.** `touchline nginx` listed every edge in the settings.

**Fix.** It shares one list with `dns` and `haproxy`, which leaves out what the map or `removed-nodes` calls removed.

**Test.** `nginx_cache.asks_one_edge_of_each_site_and_none_that_is_removed`.
