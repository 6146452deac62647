# A failed promotion left etcd with two voters

**Found by** a model that reviewed the standby's code, by reading.

**How it showed.** Against a mock etcd that refused the standby's promotion, the origin removed the old voter all the same. Until a later try worked, the loss of either other machine would have stopped publishing.

**Cause.** The removal followed the promotion whatever its answer, and also went ahead if the standby's member was down.

**Fix.** An old voter that works goes only once etcd lists the new one as a voter. The exception is a standby that waits to join again. It joins as a voter, which etcd could not bear while it still counted the old one.

**Wrong at first.** The old voter was kept even if it was down too. After the loss of their region, `remove` then never ended, which `three_regions.a_lost_standby_is_removed_…` caught.

**Cost.** `touchline remove` of a working origin waits for as long as the standby's member is down.

**Test.** `Votes.APredecessorKeepsItsOwnUntilItsSuccessorHasBeenPromoted`.
