# By default, an edge admitted more viewers than could reconnect

**Found by** a rehearsal in which everyone reconnects at once.

**How it showed.** At about 4,000 viewers a core, with no standbys left, 2,207 segments were late among 20,000 viewers. The manual advised a lower `capacity`, but the default stayed.

**Cause.** Admission kept time only for a lost site's handshakes. At 0.6 ms each, 4,000 need 2.4 s.

**Fix.** Unless `capacity` is set, the limit also leaves time for a handshake on each of every viewer's connections, at the cost that the edge has timed.

**Cost.** By `plan`'s costs, an edge with small segments and separate sound admits about 900 where it admitted up to 4,000. For 200,000 viewers of 1080p on ten sites, it asks for 590 edges where it asked for 570.

**Test.** `handshake_storm.edges_with_no_capacity_set_admit_only_as_many_as_can_all_reconnect`. The rehearsal has not been played again.
