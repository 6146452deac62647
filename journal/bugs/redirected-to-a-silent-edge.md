# A full edge redirected stock players to a site that had just gone silent

**Found by** a model that traced each late viewer of [a simulation with two lost sites](../two-sites-lost.md).

**How it showed.** A stock player left a silent site, and a full edge sent it back there. That happened up to twice, and cost 0.8 s each time.

**Cause.** The edge went by the origins' reports of load, in which a silent site has room for about 4 s more.

**Fix.** It now asks whether the machine answers, as a drained edge already did. For both, keepalives that have stopped unannounced count as no answer, until the machine answers a ping.

**Test.** `room.but_not_to_one_whose_keepalives_have_just_stopped`.
