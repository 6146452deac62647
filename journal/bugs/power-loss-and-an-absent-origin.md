# After a power loss, one origin machine that stays away stops all publishing

Open. **Found by** a tester who followed up leads, a model; the manual already described the wait.

**How it shows.** Every host reboots, and one origin machine never returns. Nothing is published until an operator runs `recover trust-disk` on the other two.

**Cause.** After a reboot, a member cannot tell its log from a restored copy, so it waits to compare it with all the others ([etcd's members](../etcd-members.md)).

**Options.**

| Option | Why not |
|---|---|
| Two members start after a wait | If one was rolled back and the other was behind, confirmed writes are lost, and one number gets two segments |
| They start if their logs end at the same entry | So do two disks that were copied together, of which one has since been restored |
| They start if their logs reach all that the origins' own disks have seen | A restored machine rolls that disk back too, and the one that was behind saw nothing |
| They start if their logs reach all that the edges have seen | The edges lost power too, and keep no seals on disk. An event can be confirmed before any edge hears of it. |

**The trial.** The second was built, and the tester's script then published by itself. It was then run on real processes against a history in which
the other two would pass as well. The only edge, origin 0 and machine 2 stop, and member 0's disk is copied. Origin 1 confirms an event through
members 0 and 1. Power is lost, member 0 comes back from the copy, and machine 1 stays away. Both logs ended at entry 18, and nothing that was left
had run since the copy. The two members started, a different event with the same `seq` got 200, and the confirmed one stayed lost after machine 1
returned. The change was taken out.

That history is beyond the fault table, but today it costs only a wait. From all that is left, it looks the same as a power loss at the moment of the copy.

**Why no design can be safe.** [The guarantees](../../docs/guarantees.md#beyond-those-faults) say that beyond the fault table, answers stay right for as long as a copy is left.
Take any design that confirms writes while one origin machine is down, and compare two histories that are the same until a moment T.

1. At T the power is lost. Machine 1 never returns.
2. At T machine 2 stops, and the disks of machine 0 and of the edges are copied. A write is confirmed, since only one machine is down. The power is lost, those
   disks come back from their copies, and machine 1, which has the write, is slow to return.

Every node that runs afterwards has the same disk in both, and a new boot id, so it does the same in both. To go on in the first is to give a wrong answer in the second.
Nothing that edges or origins have seen can help, however it is recorded, since that is on those disks too. Only a counter that no restore takes back, such as a TPM's, or
somebody's word tells them apart. `recover trust-disk` is that word. If the edges are down from T, as in the trial, one restored disk is enough.

**A witness that writes wait for** would narrow it to histories in which the edges' disks are restored as well, but only if every write waits for the edges. [Both forms were modelled and timed](../witnesses.md#a-witness-that-writes-wait-for), and each loses writes that today's wait keeps.

**What was built** is [a witness that nothing waits for](../witnesses.md). It makes `trust-disk` refuse a disk that the edges know to be a copy. It cannot end the wait by itself, since the edges may have been down, as in the trial.

**Tests.** `KnownIssue.TwoEtcdMembersGoOnAfterAPowerLossWithoutTheThird` is expected to fail.
`etcd_recovery.two_rebooted_machines_wait_for_the_third_which_alone_may_hold_a_confirmed_event` is the history above, which any fix must pass.
