# A shard's term stayed ahead of the map's, so it could never move again

**Found by** the model that fixed [ids that were given out twice](ids-given-out-twice.md), by reading.

**How it showed.** In a simulation, a machine was drained, and then etcd and every node came back with the map from before that. The ledgers had kept the handover. A later drain of that shard never ended.

**Cause.** A replica flushes a shard's entry with its ledger, but an edge saves the whole map only every 3 s. The origins took a lost map back from the edges, and never a lost entry. The replicas then ignored every handover, whose terms were lower than theirs.

**Fix.** A replica reports each entry on its disk that is ahead of its map, and the origins store it again. The replicas already followed that entry, so nothing moves. If the origin is only behind, its write loses.

Saving the map at once would only have shortened the gap, since the map and the ledger are different files.

**Test.** `LostDisks.AHandoverThatOnlyTheLedgersRememberIsTakenBackIntoTheMap`.
