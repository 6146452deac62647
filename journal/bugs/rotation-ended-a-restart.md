# Rotating the operator's token ended a running `restart`

**Found by** the model that tested keys.

**How it showed.** It got 401, and left an edge drained.

**Cause.** Commands kept the token and the authorities that they read at their start.

**Fix.** After a 401, a request is repeated with the token that `cluster.json` now has. Authorities are read for each request.

**Test.** `Restart.FollowsARotationOfTheOperatorsToken`.
