# `touchline status` was slow just when something was wrong

**Found by** a tester of the service, a model.

**How it showed.** With a stalled match or a site down, the command took 3.0 s, and its route 1 ms.

**Cause.** A node's report can be seconds old. So that a script could run `status` straight after a start, the command read again for 3 s whenever the network was degraded.
Reading it showed two more waits: 6 s if the first origin was frozen, and 1.5 s for each frozen origin's health in turn.

**Fix.** The status lists the nodes that are silent, or that last said they were unhealthy. The command asks those for `/healthz`, all at once and for 400 ms at most, and reads again only if every one has
recovered. It asks the next origin too after 250 ms, and checks the origins together. With a stalled match it now takes 20 ms. With the first origin frozen it took 1.1 s, against 10.5 s for 0.5.0, in one run each on a busy machine.

**A wrong guess.** We thought that only a start needed the wait. The test of rotating the HTTPS authority then failed: nodes load new keys up to a second apart, and for that long
one "lacks the last step". Such nodes are now listed too, for the first 3 s of a new generation.

**Options, by reading.** With no wait at all, `status` would exit with 1 straight after a good start or rotation. A shorter fixed wait is still paid in every incident.

**Tests.** `Operating.StatusReadsAgainOnly…`, `OperatorClient.APromptRead…` and `Status.NodesAreWorthAskingAgain…`.
