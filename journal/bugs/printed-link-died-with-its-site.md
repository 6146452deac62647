# The link that `touchline up` printed died with its site

**Found by** a tester of the pages, a model. A reload gave a connection error.

**Cause.** The link named the first edge. No browser test ran `up`'s balancer.

**Fix.** The link is under the shared URL whenever `up` runs the balancer.

**Test.** `tests/web/defaults.test.js`, which also plays hls.js, dash.js and Shaka there.
