# A repeated `add` exited with 0 before the machine served

**Found by** an upgrade tester, a model, as a lead. An operator tester, also a model, showed it on real processes.

**How it showed.** After an `add` that had not finished, the same command said that the cluster had every node, and exited with 0.
The new machine had not even been started.

**Cause.** It waited only for the machines that this very run had put in the map.

**Fix.** A run that changes nothing waits until every edge that is not drained or removed is healthy and active, and every shard is whole.
It undrains nothing. Nothing records which machines the earlier run added, so an unrelated dead edge also fails it, by name.

**Test.** `waiting.an_add_that_is_repeated_waits_as_the_first_did_and_undrains_nothing`.
