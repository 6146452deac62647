# An older copy of the cluster's folder revived secrets, or replaced an edge

**Found by** the model that tested keys.

**How it showed.** A rotation from it brought a retired `member_secret` back. An `add` from it gave a running edge's name and id to an empty machine.

**Cause.** Neither command compared the folder with the cluster.

**Fix.** `rotate` refuses if the cluster has a later generation of keys. `add` refuses to move a node that is in service and healthy where it is. Such a folder's keys could still be copied to every host by hand, and then no node was left to object. So each node now records the newest generation that it has had, and refuses older keys. A record in etcd would not have reached an edge that starts alone, nor left a way out if the newest folder is lost.

**Test.** `tests/operating/test_older_folder.py`.
