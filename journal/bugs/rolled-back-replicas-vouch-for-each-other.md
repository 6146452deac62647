# Replicas that had been rolled back together vouched for each other

**How it showed.** Three replicas of five went back to older disks while the origin that could show it was down. When it returned, all three logged the rollback, and yet no loss was reported.
A change to the timing of repair rounds turned it up, in a history with 20 further restarts. The number only chose an order: 6 of the counts from 0 to 99 failed, and so did 2 of 120 moments for the witness's return, with no further restart.
Restarting the five one at a time always hid the loss. Release 0.7.0 has the same code for both causes.

**First cause.** A replica that finds its rollback was spared if it had recovered from a quorum that already counted. But after a restart of all five, the first to count do so on the word of everyone's disks, its own among them.
It then got its own loss back from them, and passed for a third intact disk.

**Second cause.** An origin gave an edge its stamp only after that edge had reported. If one heard over 1.1 s after the rest, they had already recovered from it.

**Fix.** The disk remembers the last start at which it was relied on: when it answered a recovering replica without counting, or began to count with no quorum that did. If that came after the rollback, the replica is not spared.
This is stored as an empty gap, which earlier releases ignore. An origin that starts now announces all its stamps at once. None of the 220 histories fails any more.

| Option, by reading | Why not |
|---|---|
| Spare nobody | Disks that are restored one at a time while the witness is away would be reported as a loss, and the bill withheld for good. |
| Remember it in memory | A rolling restart would hide the rollback. |
| Wait for the note's flush before answering | A full disk would keep its shards from recovering. So a power loss just after the answer can still lose the note. |
| Store in the shard which disks each such recovery relied on, and strike out those that prove old | It is exact, and would close both cases below. It needs a new kind of record, and has not been built. |

**Still open.** Each has an expected failure, `LateWitness.KnownIssue…`.

- One of the three is in touch with the other replicas, but hears the witness seconds after them. They recover from it, and it then recovers from them.
- One of the three stays down until the other four have recovered without it. Its disk was never relied on, so it is spared.

**Tests.** `LateWitnessAfterRestarts.*`, `LateWitnessAndOrigins.*` and `LateWitnessAtAnyMoment.*` for the first cause, and `LateWitness.ExposesARollbackThoughItHearsOneEdgeLate` for the second.
