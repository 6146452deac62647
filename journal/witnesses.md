# Witnesses of a disk that has gone back in time

Nothing on a disk shows that it is a restored copy. After a power loss etcd's members therefore [wait for each other](bugs/power-loss-and-an-absent-origin.md), and `recover trust-disk` ends the wait on the operator's word.
If that word was wrong, confirmed writes were lost, and nothing said so. Now every edge and origin keeps a small file of how far etcd had got (`src/cluster/witness.h`).

## What is kept

| Record | Who checks it | What follows |
|---|---|---|
| The index that each member's log had reached | The member, before it trusts its disk | It refuses, so nothing is lost |
| The store's revision, and the origins' latest starts | Each witness, whenever it hears an origin | An error in its log, a problem in `touchline status`, and an alert |
| At origins, the stamp of each edge's disk | The edge, at its start | [A loss is reported](bugs/rolled-back-disks-looked-intact.md) |

**An index for each member, and not one for the cluster.** One index would pass a disk from last week beside an honest member that lacks only the last write, since the edges have not heard of that write either.
With one for each, a copy passes only if it was made in the last 2 s that any witness saw. It is also the very thing that the operator vouches for.

**Starts, and not only a revision.** A witness can return late, when new writes have passed its revision. Each origin's process therefore begins by writing a key with a random name, and writes another whenever etcd has been silent for 2 s or so.
A history that was begun again has such a key at a revision where the lost one had none. The test is symmetrical, so it does not matter in which order the origins' broadcasts arrive.

| Option, by reading | Why not |
|---|---|
| Confirm a write only once all three members have it, or the edges have flushed that one is left out | etcd does not tell a client what a follower has flushed. Every write would wait for the farthest region, and a failover for the edges' disks. |
| Let the origins check, after etcd has started on the trusted disks | The absent member would return to a working etcd, and set the only good log aside. |
| Raft's term in place of the starts | Two old logs can elect a leader in a term that the lost history had used too. |
| Take the origins out of service at a loss | A witness may return hours later, in the middle of another match. Stopping then brings nothing back. |
| Let the members start by themselves if the edges do not object | Edges that were down cannot object. That was [tried, and lost an event](bugs/power-loss-and-an-absent-origin.md). |

## Played on real processes

Each host had its own network namespace, and there were three edges. The origin machines outside the quorum were stopped, machine 0 was copied, and a match was confirmed. Then everything lost power, and the other machines that held the match stayed away.

| Machine 0 returns | Origins | Before | After |
|---|---|---|---|
| From the copy | 3 | The match was lost | `trust-disk` is refused, and the match is there once machine 1 returns |
| From the copy | 5 | Not played | The same |
| With its own disk | 3 and 5 | Not played | It is trusted, in 3.4 s or less, and no loss is reported |
| From the copy, and `follow-survivor` is run | 3 | Not played | The loss is in the status within a second |

## Cost

While anything is published, each node replaces one file of under 1 KB each second, on a thread of its own. An origin's file has about 10 bytes more for each edge. Each origin reads one small range, and every member's status, each second,
and its first write, at its start or after such a silence, waits for one more. `trust-disk` needs the origin beside the member, and an edge. None of this was timed against the last release.

## What remains

- `trust-disk` passes a restored disk if every witness in reach has been down since the copy, or was restored too. The loss is then reported when any other witness returns.
- A loss is not reported if no witness had saved any of the lost writes, or if that witness stays away until [the starts that followed the loss are forgotten](bugs/stalls-blinded-a-late-witness.md).
- On a shared etcd, other users' writes count towards the revision. They can raise a false report, or hide a true one.

The first is `etcd_recovery.a_restored_disk_that_only_the_absent_machine_could_expose…`, which is expected to fail. No design can mend it, by [the argument about power losses](bugs/power-loss-and-an-absent-origin.md).
