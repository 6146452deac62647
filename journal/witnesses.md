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
A history that was begun again has such a key at a revision where the lost one had none. The test is symmetrical, so it does not matter in which order the origins' broadcasts arrive. Origins announce the latest 32 starts, and [look up the others](bugs/stalls-blinded-a-late-witness.md) for a witness that is later than those.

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

## A witness that writes wait for

If no write were confirmed before the edges had flushed something about it, two members might start without the third, and nobody would need `trust-disk`. We tried the two forms of that outside the product, and kept neither.

`experiments/witness/histories.py` lists every history of one confirmed write and a power loss, after which machine 1 stays away and up to three disks are copies from before the write. In 20 of them only machine 1 has the write, so today's wait keeps it.

| Two members start by themselves if | Plain power losses that need no operator, of 8 | Writes lost, of those 20 | The smallest such history |
|---|---|---|---|
| Never, as today | 0 | 0 | |
| The edges have heard of nothing that they lack | 8 | 15 | Machine 2 is down, no edge hears of the write, and machine 0 is restored |
| The edges have not flushed that one of them was left out. A write waits for that, or for all three machines | 4 | 12 | No machine is down, and machines 0 and 2 are restored |
| One of them has the last write whose index the edges have flushed. Every write waits for that | 8 | 10 | Machine 2 is down, and machine 0 and the edges are restored |

The third row had been thought to fail only if the edges were restored too. It does not even need that: two origin machines that come back from last night's snapshots lose a whole day, where today they wait.
The last row is the best that any rule can do, by [the argument about power losses](bugs/power-loss-and-an-absent-origin.md). It still turns a wait into a wrong answer when a site that has an origin and the edges in reach is restored from snapshots, which is an ordinary way to come back from a power loss.

`experiments/witness/waits.py` times the waits, with three real members on loopback and four cores of their own. The witness is one flushed file, so it stands for edges at no distance. These are three runs of 200 writes each. Three more, on busy cores, had medians of up to 6.9 ms, and up to 51 ms in the last cell.

| A write waits for | Median | 99th percentile | The same, while one follower stalls for 300 ms in each second |
|---|---|---|---|
| A majority, as today | 2.8 to 3.4 ms | 7 to 43 ms | 6 to 10 ms |
| All three, found by polling | 5.5 to 6.5 ms | 10 to 12 ms | 300 to 305 ms |
| A majority, and then the witness | 3.5 to 4.1 ms | 6 to 9 ms | 8 to 14 ms |

So the first form hands every slow disk on to the viewers. The second is cheap here, but real edges add a round trip to a quorum of sites to every part and event, and nothing could be published while that quorum is out of reach.

## Cost

While anything is published, each node replaces one file of under 1 KB each second, on a thread of its own. An origin's file has about 10 bytes more for each edge. Each origin reads one small range, and every member's status, each second,
and its first write, at its start or after such a silence, waits for one more. `trust-disk` needs the origin beside the member, and an edge. None of this was timed against the last release.

## What remains

- `trust-disk` passes a restored disk if every witness in reach has been down since the copy, or was restored too. The loss is then reported when any other witness returns.
- A loss is not reported if no witness had saved any of the lost writes.
- On a shared etcd, other users' writes count towards the revision. They can raise a false report, or hide a true one.

The first is `etcd_recovery.a_restored_disk_that_only_the_absent_machine_could_expose…`, which is expected to fail. No design can mend it, by [the argument about power losses](bugs/power-loss-and-an-absent-origin.md).
