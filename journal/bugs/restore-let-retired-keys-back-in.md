# A restore let retired keys back in

**Found by** the model that tested the fixes to the operator's tools.

**How it showed.** A secret was rotated after a backup, and the backup was restored with the keys that had been kept with it. The nodes started, and a member's token under the retired secret got 201. With no restore they refused those keys.

**Cause.** A node's record of its newest keys lay among the store's data, and was set aside whenever the store changed. `recover empty` did the same to the edges.

**Fix.** Keys belong to the cluster, and outlive its stores. The record is now named for the cluster, and stays in the data folder as the owner's mark does.

**Option, by reading.** A node could read the records of every store that it has set aside, as it does for revocations. But the manual lets an operator delete those, and one whose newest keys are lost would have to find several files.

**What remains.** A node with an empty disk has had no keys, and takes any.

**Tests.** `test_it_does_not_let_retired_keys_back_in` in `tests/operating/test_restores.py`, and `data_folder.the_record_of_the_newest_keys_stays_when_the_store_changes`.
