# Nothing said when shards were safe again, so one site's fault lost confirmed impressions

**Found by** the ledger, record and operator testers, all models.

**How it showed.**

- On three sites of two, `undrain` of a site said "Back in service" and everything was healthy. For 13 s more, shards had two of their
  three replicas in one site. That site's fault lost 7 to 16 of 48 confirmed impressions, unreported.
- On five sites, an `undrain` made every edge fail `/readyz` for 5 to 7 s. With another site just dead it was 20 s, shards stayed at
  three replicas, and a second death stopped them for good.
- One full disk stopped the repair of a dead machine: after 30 s it still kept all its 40 shards. So did a second death that was not yet declared.
- With under three sites, `init` accepted two edges on one host, which can be a shard's majority.

**Cause.** The only sign was an edge's health, which failed while a shard lacked that edge. It counted replicas and not sites, and it
was true of every edge at once. `undrain` did not wait for it. A handover's first stage waited for every successor without limit.

**Fix.** `shard_layout::is_whole` is the one test. It sets the planner's pace, `GET /v1/cluster` and `status` count the shards that
fail it, and `undrain`, `add` and each step of `restart` wait for that count to be 0. Health no longer speaks of other machines' shards.
Every stage goes on with a majority, after 2 s for a short shard and 10 s for a whole one. `init` counts edges on a host when there are under three sites.

**Options.** Making the health check count sites too would have made every edge unready on three sites as well. Ten seconds a stage would have
taken 100 s for 40 shards, eight at a time.

**A second bug** came out of the test with the full disk: 4 of 48 receipts were refused just after the last handover. A call kept its
old entry unless a replica refused it, and the replicas that had already answered were not asked again. A call now starts again when its own node learns of a newer entry.

**Tests.** `ShardRepair.AnUndrainedThirdSite…`, `…AnUndrainBesideASilentSite…` and `…AFullDisk…`, `Layout.ShardsAreShortUntil…`,
`Layout.WhateverCanBePlannedBecomesWhole` and `HostPlan.WithUnderThreeSitesNoHostMayRunTwoEdges`.
