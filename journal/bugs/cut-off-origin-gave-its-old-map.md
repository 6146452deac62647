# With the first origin cut off, `drain`, `undrain` and `add` failed, and `status` called a machine in use drained

**Found by** the operator tester, a model.

**How it showed.** `drain` timed out on a machine that had no shards left. `undrain` then got 409 every time, and `add` said
that the machine which it had just added did not exist.

**Cause.** The origin answered `GET /v1/cluster` and `/v1/status` from the last map that it had read. Commands take the first
200, so they read there and wrote elsewhere, with the old epoch.

**Fix.** `GET /v1/cluster` reads etcd before it answers, or gives 503. `/v1/status` gives 503 at an origin that has lost etcd
while some edge has the live feed, and so some other origin has etcd.

**Options.** Refusing `status` whenever etcd is silent would take it away when it is needed most. If no origin has etcd the
map cannot change. Letting commands prefer a healthy origin would leave other clients of the API misled.

**Tests.** `keeping_the_map.an_origin_shows_its_map_only_once_etcd_has_confirmed_it` and
`Status.AnOriginWithoutEtcdSpeaksOnlyIfNoOtherHasIt`.
