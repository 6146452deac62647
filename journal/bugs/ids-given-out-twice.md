# After etcd went back in time, a new match was billed for a lost match's impressions

**Found by** the operator and install testers, both models.

**How it showed.** After `recover follow-survivor`, or an existing etcd's restore from a copy, a match that nobody had watched had a bill of 25
impressions, and the lost match's session URLs played it. If a shard had changed replicas in the lost time, no later repair or drain
ever ended. On a shared etcd, the origins' guard lapsed as soon as another user's writes passed the old revision.

**Cause.** Match ids, epochs and terms all count up from what etcd holds, and the edges had seen higher ones under the same store id.

**Fix.** The edges are the witness.

- Their reports give the highest match id. An origin creates nothing until every shard has reported since it started, and puts a
  tombstone on each id that etcd lacks. The edges keep that match's sessions, since they may be the last copy.
- Their pulses give their map's epoch. An origin asks for a newer map and stores it again, and plans nothing until it has heard
  the edges for a second. Drains, revocations and added machines come back with it.
- An origin that has seen etcd go back stays out of service until it is restarted.

**Options.** A mark left by `recover` would miss an etcd that we do not run. Random ids would break the rule that makes names unique.
Skipping ids without tombstones would let two origins give one name two ids. Raising the old map's terms would hand shards to replicas that
have discarded them, and those would recover as empty.

**Cost.** An origin creates no match for a second or two after its start, nor for as long as some shard has had no majority since then.

Edges save their map only every 3 s, so [a handover can be in their ledgers alone](shard-ahead-of-the-map.md).

**Tests.** `Invariant.NoMatchIdIsGivenOutTwiceWhenEtcdGoesBack`, `Invariant.AnOriginNeverNamesAHighestMatchBelow…`, `LostMatches.*`,
`keeping_the_map.a_map_that_etcd_has_lost_…` and `feed_map.origins_that_have_lost_the_newest_…`.
