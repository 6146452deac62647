# An etcd member that ran through a restore did not join the restored etcd

**Found by** the model that tested the fixes for hosts.

**How it showed.** One region was cut off, and the others were restored and started without it. When it returned, its origin followed the restored store, but said without end that its member had yet to join. The loss of one more origin machine then stopped publishing.

**Cause.** A member decides whether to join again only before it becomes an etcd process. Nothing ended one that ran on in an etcd which the others had left.

**Fix.** The origin ends its own machine's member if that does not answer, while another answers with a quorum under a different etcd cluster id. The supervisor starts it again, and it sets its log aside and joins. The origin finds the process by a record lock that etcd inherits, since a pid file can come to name another process. Ending any member that is silent for long would also have hit one with a slow disk.

**Test.** `tests/operating/test_missed_restore.py`.
