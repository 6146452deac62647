# A second restore said "Restored", and wrote nothing

**Found by** the model that tested drills.

**How it showed.** A bad copy of a backup was restored with `--partial`, and then the whole backup. The replay still had its gaps.

**Cause.** So that a failed restore can be repeated, a node that had been written and not started was passed over, whatever it had been written from.

**Fix.** The mark of such a node holds a digest of the files and the map. If the next run would write anything else, it asks for the next `--attempt`. Writing again in place could leave hosts with different data under one store id.

**Test.** `tests/operating/test_restores.py`.
