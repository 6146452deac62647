# Behind the shared URL, `touchline viewer` invented failovers

**Found by** the model that tested a match day.

**How it showed.** 19 of 20 healthy viewers had "failed over from" an edge that never sent them video.

**Cause.** The balancer sends a join and its session to different edges. An edge that had no place reserved guessed that the viewer came from its shard's home.

**Fix.** Under a shared URL it is a failover only if the player names the edge that it left. Such viewers now get a start time too.

**Test.** `tests/operating/test_monitoring.py`.
