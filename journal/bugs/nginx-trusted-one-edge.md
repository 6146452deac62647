# With a certificate for each edge, nginx trusted one of them or none

**Found by** the model that tested protocols.

**How it showed.** When the first site was killed, the CDN carried nothing.

**Cause.** nginx checked every edge against one name: the shared URL's, or the first edge's.

**Fix.** The name now comes from a `map` of the address that is being tried, which nginx works out again at each try.

**Test.** `nginx_cache.checks_each_edge_by_its_own_name`.
