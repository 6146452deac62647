# After a restart, edges dropped tokens' countries

**Found by** the model that tested rights.

**How it showed.** After the whole cluster restarted with one edge late, 10 of 50 sessions whose token said `US` still got the match 5 s after `--deny US`.

**Cause.** Origins announced no features for 4 s while a node was unheard. An edge took 3 s of that silence for an old release, and left the claim out of the session's URL. The same guess refused members with no sponsor, and stored no profiles.

**Fix.** Edges read [the floor](../feature-floor.md) in their map. Both timers are gone.

**Test.** `Blackout.ATokensCountryHoldsThoughAnEdgeIsAbsentAfterARestart`.
