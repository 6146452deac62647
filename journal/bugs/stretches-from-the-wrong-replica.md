# A reading by stretch lacked confirmed impressions, and billed unconfirmed ones instead

**Found by** the record tester, a model.

**How it showed.** One edge was cut off from the other edges, and held five receipts that it could not confirm. Three others were
confirmed elsewhere. The totals said 3 for one sponsor, and the stretches of the same date said 5 for another.

**Cause.** A survey took the answer with the highest sum from each shard. The highest is not a superset of the rest.

**Fix.** A replica says when it last gathered everything from a read quorum, as a shard's reporter does each second. A survey takes one that
has done so since the totals' date, or any if a read quorum holds the same. `delivered` is read in the same way.

**Cost.** Under load, a node that cannot reach a shard's reporter answers 503, and so do all for about 2 s after a reporter dies.

**Options.** Uniting the runs themselves would send every session of the match to one node for each reading. Asking only for equal
digests would fail whenever viewers are watching.

**Test.** `Accounts.StretchesHoldWhatWasConfirmedThoughACutOffReplicaHoldsMore`.
