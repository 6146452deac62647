# Shards waited for a machine that would never come, and `remove` could not excuse it

**Found by** the ledger and operator testers, and one who followed up leads, all models.

**How it showed.** Most edges stayed unhealthy and totals got 503, for good, after any of these:

- One edge of six was absent at the first start, or one died within 20 s of an `add`.
- One edge stayed away after a power loss, and the operator ran `remove`, as the manual says. Or it had been draining at the time.
- A backup was restored that named a machine which had since been retired.

Also, a third site that was added and not yet started turned off all repair in the other two.

**Causes.** A replica of a new shard had to hear from all the others, though they had nothing to tell. A machine's state held both the
operator's wish and its silence, so a draining one was never dead. `remove` was refused while a machine kept a shard, so the excuse
for a removed replica could never apply. And a machine that had never started counted towards the network's shape.

**Fix.** A new shard is *founding*: no replica votes, it gets no joins, and the planner replaces its replicas outright. It opens once
they report that they have recovered. If too few machines run for a plan, it opens on the majority that does. A draining machine can be `silent`,
and an added one is `unstarted`. `remove` takes a silent machine whose shards each have a majority without it.

**Options.**

| Option | Why not |
|---|---|
| Start every edge as dead | It only narrows the window |
| Let a founding replica count at once, or excuse a dead one of three | An emptied replica with an old map would then vote without the shard's data |
| Count a founding shard as empty in the totals | An origin with an old map would do so for ever |
| Leave first-start machines out of the shape until they are heard | The first edge up would confirm writes with one copy |

A replica drops what it has concluded when a founding shard's replicas change. Those who were replaced were told nothing, so
with old maps they could vouch for an emptied replica long after the shard had opened elsewhere.

**Cost.** A first start, and an `add`, take one more map: about a second.

**Tests.** `Invariant.AShardWhoseMajorityHasItsDataIsAlwaysBroughtBack`, `ShardRepair.AFirstStartGoesOnWithoutOneEdge`,
`…FiveSitesRecoverWithoutOneThatDiedWhileItDrained`, `…NoMachineIsRemovedFrom…` and `Layout.ASiteThatHasNeverStartedStopsNoRepair`.
