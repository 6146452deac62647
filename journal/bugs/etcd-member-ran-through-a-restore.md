# An etcd member that ran through a restore does not join the restored etcd (open)

**Found by** the model that tested the fixes for hosts.

**How it showed.** One region was cut off, and the others were restored and started without it. When it returned, its origin followed the restored store, but said without end that its member had yet to join. The loss of one more origin machine then stopped publishing.

**Cause.** A member decides whether to join again only before it becomes an etcd process. Nothing ends one that runs on in an etcd which the others have left.

**State.** It is open. The origin would have to end a process that it did not start, once it was sure which of two etcd clusters is the right one. That has not been tried. The origin's `/healthz` and the manual now say to restart the member, which then joins.

**Test.** `tests/operating/test_missed_restore.py` expects the failure, and checks the advice and that a restart works.
