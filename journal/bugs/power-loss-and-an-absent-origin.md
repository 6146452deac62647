# After a power loss, one origin machine that stays away stops all publishing

This bug is open. **Found by** a tester who followed up leads, a model; the manual already described the wait.

**How it shows.** Every host reboots, and one origin machine never returns. Nothing is published until an operator runs `recover trust-disk` on the other two.

**Cause.** After a reboot, a member cannot tell its log from a restored copy, so it waits to compare it with all the others ([etcd's members](../etcd-members.md)).

**Options,** all weighed on paper.

| Option | Why not |
|---|---|
| Two members start after a wait | If one was rolled back and the other was behind, confirmed writes are lost, and one number gets two segments |
| They start if their logs end at the same entry | So do two disks that were copied together, of which one has since been restored |
| They start if their logs reach all that the origins' own disks have seen | A restored machine rolls that disk back too, and the one that was behind saw nothing |
| They start if their logs reach all that the edges have seen | The edges lost power too, and keep no seals on disk. An event can be confirmed before any edge hears of it. |

The two histories look the same from everything that is left. Telling them apart needs a witness outside the origin machines that flushes each write before it is confirmed.

**Test.** `KnownIssue.TwoEtcdMembersGoOnAfterAPowerLossWithoutTheThird` is expected to fail.
