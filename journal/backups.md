# Backing up a running cluster

A cluster's data is in three places that change independently: etcd, the origins' blobs, and every edge's `ledger.db`.

| Option | Outcome |
|---|---|
| An etcd snapshot, and copies of the data folders | Not built. Copying SQLite's file and log from under a writer is not safe, Debian's `etcd-server` has no tool to restore a snapshot, and a shared etcd's snapshot holds other people's keys. |
| Export each session, and import through the write path | Not built. It would free a restore from the cluster's shape, but it needs a second way into the session store, whose merge rules are the hardest thing here to get right. |
| **Each edge copies its own file, and origins page through the store's keys at one revision** | Chosen. A restore is then the whole-cluster power cut that the session store already survives. |

No moment is shared, so order does the work. Edges go first and etcd last, so every session's match is in the backup. The map's epoch
must be the same before and after, so no shard slips between two copies.

A restore under the old store id would keep session URLs alive, and was the first plan. But the old store went on after the backup: it gave out
match ids and segment numbers that the restored one will give out again, and any edge that survived still files impressions under them. That is the fault
that store ids exist to stop. So a restore founds a new store. Its id is drawn when the backup is made, because hosts are restored one by one with nobody to ask.

A test that restored one backup twice then failed: both restores had the same id, so a session URL from the first was valid in the second. The id now
also depends on `--attempt`, and a host that has seen an attempt refuses it again. On emptied disks only the operator knows the count, so session keys are also [bound to each restore](bugs/restored-twice.md).

## What "complete" has to mean

With one origin emptied and two frozen, a backup said "complete" with 0 of 12 blobs. An origin answered 404 both when a blob had passed out of
retention and when its peers had not replied within a second, and the command took every 404 for the first.

| Option | Outcome |
|---|---|
| Origins tell "no peer has it" from "a peer is silent" | Not enough. A blob that every disk has lost would still pass for an expired one. |
| Allow the oldest few segments to be missing | A guess, and the keys would name what the backup lacks, so a restore could check nothing. |
| **When a blob cannot be had, read the keys again** | Chosen. If the newer keys no longer name it, they are the ones kept. Otherwise there is no backup. Both commands check by one rule. |

That same cluster now gets exit status 2 after 41 s, which is two time-outs. With only one origin frozen, a backup takes 6.6 s.

## An encoder that began after the backup

`ingest` sends its inits once, so a restored store lacks them, and refused its segments for good. The first fix sent them again after 2.5 s
without an answer, on the guess that no cluster stops and starts faster. On one host it did: the whole restore fell between two segments. And a
store that has an earlier encoder's init may guess that one for a segment that arrives first. So each segment now names its init, and an origin that lacks it says so.
