# A machine that missed a rotation came back as healthy

Partly open.

**Found by** an operator tester, a model.

**How it showed.** A drained machine was off while `session_key` and `operator_token` were rotated with `--force`. `undrain` put it
back, and `status` was all `ok`. Of 36 new sessions, 7 got 401 at their first URL and 7 at a fallback. The retired token worked there.

**Cause.** Only `rotate` compared the generations of nodes' keys. Nodes never compared their own.

**Fix.** `switch` and `finish` record the oldest generation that still works beside them, and the origins announce it each second. A
node with older keys is unhealthy, has no room for viewers, and answers 503 to every token and to session URLs that it cannot read.
Its own viewers keep their video. A node that lacks only the latest step serves, but `status` and an alert name it, and `undrain`
refuses it.

**Options.** None was run but this one. "Unhealthy when over one generation behind" would fail `/readyz` on every edge after two
harmless `start` steps, if the origins got their keys first. A check in `undrain` alone misses a dead machine that returns by itself.
Exiting would turn a forced rotation into an outage.

**A missed `finish`** still left the retired token working. To stand such a node down would stop every edge whenever the origins get
their keys first. But it already has the new value, and a node that serves can lack at most one `finish`. So the origins also announce
which secret that step retired, and the node drops the old value by itself.

An operator tester, a model, then found that `status` was green if the origin that it asked was the one that lacked a step. Each origin had
compared the others with itself. It now goes by the newest of all three: `Status.AnOriginSeesThatItLacksTheLastStepItself`.

**A node that hears no origin** went on taking the retired token. We read every route for what that allows. At an edge, changes already waited for an
origin's word, but `POST /v1/backup` gave the whole ledger. It is now refused after 29 s without an origin. An origin that had also missed `mesh_key`
heard nobody, yet could change the store. So each origin now keeps in etcd what its keys require, and reads the others'.
`Keys.AnEdgeThatHearsNoOriginStopsGivingOutItsLedger` and `Keys.AnOriginThatHearsNoNode…` show those.

**Metrics and totals** still took the retired token, in two cases that we have since closed.
- A node that knew that it had missed a rotation kept `/metrics` open to its old tokens. It now refuses them there too, so Prometheus reports it as down.
- Without `--force`, a node can miss only the `finish`, and then knows which value is the old one. It now takes that value only within 5 s of an origin's
  word, or of a read of etcd. The new value always works, so an outage costs nothing to a client that has it.

**What is left** needs `--force`. An edge that was passed over, and is cut off, has the same keys and hears the same silence as in an outage with no
rotation. So it can refuse the retired token only by refusing every token in every outage, when metrics are needed most. It answers `/metrics`, and totals
for 29 s. Such a node also learns of the rotation up to a second after it has the feed or etcd. To wait for that would slow every start, and keep new edges out
beside origins of 0.4.0, which never say. `Status.KnownIssueAnEdgeThatHearsNoOriginRefusesATokenThatWasRetiredByForce` shows it.

We also weighed having the origins announce their tokens' digests, so that a stale node could serve metrics to the new token. Any edge that relays them
could then name its own operator's token to the others.

**Test.** `Status.AnEdgeThatHearsNoOriginRefusesARetiredToken`, `RequiredKeys.*`, `Status.AnEdgeStandsDownOnlyForKeysThatTheOriginsRequire`, `Status.AnEdgeThatLacksOnlyAFinishRetiresThatSecretsOldValueAndServes`, and the end of
`Keys.EachHostRunsOnWhatItsRoleNeedsAndARotationWaitsForIt`.
