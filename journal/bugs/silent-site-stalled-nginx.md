# One silent site stalled nginx for every viewer

**Found by** the model that tested protocols.

**How it showed.** With ten silent edges, one segment in 30 took 3 s.

**Cause.** One fetch waited 300 ms at each of that site's edges in turn.

**Fix.** Each site has one server, and its other edges are backups. The first idea was to interleave the sites. A model of nginx's weighted round robin showed that failed servers sink together whatever their order: within 4,000 fetches, one met all 10, or all 25, with or without `max_fails`. The cost is that one edge of each site fills the cache.

**Test.** `nginx_cache.asks_one_edge_of_each_site_and_none_that_is_removed`.
