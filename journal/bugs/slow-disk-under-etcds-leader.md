# One slow disk under etcd's leader made video late for every viewer

**Found by** the record tester, a model.

**How it showed.** The leader's machine took 250 ms a flush, with 16 matches on. Segments came up to 4.2 s later than usual, for as
long as that lasted. The same delay under a follower cost 0.5 s, and at 400 ms etcd elected another leader.

**Cause.** Every commit waits for the leader's own flush. At 250 ms it still sends heartbeats within the election timeout.

**Fix.** While etcd's answers take over 100 ms, each origin samples the members' flush times from their metrics. If twice in a row
the leader's are over 100 ms, and four times the quickest other member's, it asks the leader to hand over. This is done only to
the cluster's own etcd.

**Options.** Moving the leader whenever commits are slow would go round for ever when all three disks are slow. A shorter election
timeout would depose leaders that are merely busy.

**Tests.** `LeaderMonitor`.
