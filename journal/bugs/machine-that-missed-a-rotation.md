# A machine that missed a rotation came back as healthy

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

**With `--force`,** an edge that was passed over and cut off took the retired token at `/metrics` for good. We first thought that it could refuse it only by refusing every token in every outage, when
metrics are needed most. But an edge can tell being cut off from an outage of the origins, since it already asks nearby sites whether they have the feed.

So tokens are now held under a lease of 10 s, and a node starts without one. These renew it:
- The origins' word on the keys, which they now give even before the first rotation. It is dated in cluster time, so word that lay unread in a frozen node renews nothing.
- For a site without the feed, the same word from nearby sites, in their answers to that survey. It counts only while the site is not cut off, so a minority cannot vouch for itself.
- For an origin, a read of etcd, or most of the edges that it hears reporting no newer keys. One edge cannot make an origin stand down, or whoever had broken into it could prevent its own removal.
- Three seconds of unbroken feed, since origins of 0.5.0 say nothing until the first rotation.

A node is healthy only once it has the lease, which adds up to a second to a start.

**The lease at first blinded operators.** An independent checker, a model, left one origin and one site of four running, with no rotation at all. `touchline status` gave no table, where 0.5.0 did.
The origin wanted the word of most edges, living or not. And a cut-off edge refused its scrapes, so it raised `TouchlineNodeDown` and could never raise `TouchlineFeedLost`.

Both cannot be had in full. To a node that hears nobody with newer keys, the retired token and the present one look the same, so it must give both the same. We divided it thus:
- Silent edges no longer count against a lone origin. So while any origin hears any edge, the status and all metrics work. The majority had bought little, since the edges beside
  such an origin already took the token on its word, and served its status.
- A node that hears nobody takes no token, but anyone may read eight gauges of its health at `/healthz/metrics`. They say little more than `/healthz` does. It redirects scrapes there, so a
  Prometheus that was set up for 0.5.0 needs no change. At first it redirected every client, but a script that follows redirects would then see 200 for a retired token, and report that it still works.

So a node that hears nobody shows no figures of its audience, and an origin and edges that were passed over and cut off together still take the retired token among themselves. The second could be closed by
letting only an origin that most edges confirm vouch for others. But that group looks just like the survivors of a large outage, who would lose their status. A longer lease for `/metrics` alone would
let a retired token read for that long, and still fail in a long incident.

A lease from the origins alone would be simpler, but their outage would then make Prometheus report every site as down, and `touchline status` would fail at the last origin.
The retired token still works for up to 10 s after the others get their keys, and for as long as none of the nodes that a node hears has them.

We also weighed having the origins announce their tokens' digests, so that a stale node could serve metrics to the new token. Any edge that relays them
could then name its own operator's token to the others.

**Test.** `Status.AnEdgeThatHearsNoOriginRefusesATokenThatWasRetiredByForce` and the five after it, `Keys.WithNoOriginEdgesTellEachOther…`,
`Status.AnEdgeThatHearsNoOriginRefusesARetiredToken`, `RequiredKeys.*`, `Status.AnEdgeStandsDownOnlyForKeysThatTheOriginsRequire`, `Status.AnEdgeThatLacksOnlyAFinishRetiresThatSecretsOldValueAndServes`, and the end of
`Keys.EachHostRunsOnWhatItsRoleNeedsAndARotationWaitsForIt`.
