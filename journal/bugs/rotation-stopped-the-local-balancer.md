# `rotate https` stopped the balancer of `touchline up`

**Found by** the model that tested keys.

**How it showed.** From the switch on, the shared URL answered 503.

**Cause.** The balancer read its authorities once.

**Fix.** It reads them again when their file changes.

**Test.** `Keys.TheLocalBalancerFollowsARotationOfTheAuthority`.
