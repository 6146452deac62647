# An edge whose disk went back to when it was the only replica confirmed changes alone

**Found by** the leads tester, a model.

**How it showed.** A copy of an edge's disk dated from a time when the other sites were drained. It was put back, and the edge
started while cut off. It gave preferences three versions old, and confirmed a change that was then lost.

**Cause.** The stored entry listed one replica, so the edge's own disk met every majority. With two or more, a peer answers
an old entry with the newer one.

**Fix.** An edge's map is unconfirmed from its start until it has caught up with a heartbeat that an origin vouched for. Until
then a sole voter does not count.

**Options.** Holding back every replica until then would stop reads of preferences after a power loss for no gain.

**Cost.** In a network of one edge, that edge answers nothing of its sessions after a restart until an origin is up.

**Tests.** `SoleReplica.CountsOnlyOnceItsMapIsConfirmed` and `MatchLookup.AnEdgeThatStartsAloneConfirmsNothing`.
