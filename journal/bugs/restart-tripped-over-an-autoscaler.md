# `restart` failed if an edge joined or left meanwhile

**Found by** the model that tested upgrades.

**How it showed.** It exited with 2, and left healthy edges drained.

**Cause.** It took batches from the present map but hosts from the `cluster.json` of its start, and it treated a batch as all or nothing.

**Fix.** It passes over edges that have joined since it began. Each step drops an edge that someone else has drained or removed, and goes on with the rest.

**Test.** `Restart.PassesOverEdgesThatJoinOrLeaveMeanwhile`.
