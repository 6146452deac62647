# Redirects dropped `cdn=1`, and the next edge's link overfilled

**Found by** the fifth tester of clients, a model.

**How it showed.** A site was killed, and two edges that were then over their bounds passed its apps on. All 44 redirects lacked `cdn=1`, so the next edge sent those viewers full video. About 30 were over 2 s late, by up to 0.5 s.

**Cause.** A held request did not keep its query. A move built a new one from `part`, `stream` and `wait`, and so lost `cdn`, `rendition` and `gap`. A redirect for want of a lease or of ads lost `wait` too, so the next edge took the app for a stock player.

**Fix.** A held request keeps its query. Every redirect between edges passes it through `redirected_query`, which changes only `hops` and what is left of `wait`.

**Cost.** Each held request has a copy of its query, which takes an allocation if it is over 15 bytes. That was not timed.

**Test.** `redirected_request.keeps_*`. In the tester's story, all 44 redirects then had `cdn=1`, and the slowest segment took 0.3 s.
