# A remembered promise kept etcd from starting, with every machine up

**Found by** the tester of [the fix for an old promise](old-promise-blocked-a-later-start.md), a model, before it was released.

**How it showed.** After a power loss, `follow-survivor` was run on the first machine to return, and rightly declined. That member restarted, and the other two came back. One ran etcd alone, and the others waited for good.

**Cause.** That fix stopped a remembered promise from drawing the others in, but its member still waited for their promises. They in turn counted it among the newest logs, which start first.

**Fix.** If nobody is asking, the member goes by the usual rules once it sees that none has gone on alone. All that took part must be in sight. No newer log may be waiting, and each running member must have named it as a voter after running for 5 s.
A standby does not start by itself, so its newer log counts only if it has a later term, or if all have promised. The others no longer count on an older log that waits for them.

| Option, by reading | Why not |
|---|---|
| Leave the member out of the others' count | It may have the newest log. A stale log and a restored copy would then be a quorum, and lose confirmed writes. |
| Draw the others in again if all are in sight | One that is already running promises nothing, and a log would go on alone although nobody had asked. |
| Forget the promise at a restart | [That split etcd](follow-survivor-split-etcd.md). |

**Cost.** Such a start takes up to 5 s longer for each member that remembers a promise and is needed.

**What remains.** The member still waits beside a standby whose log has a later term, since that looks like one that has gone on alone. Running `follow-survivor` again, for each member that the logs then name, should end the wait. That was not played.

**Tests.** `NewestLog.StartsAfterAPowerLossWhoeverRemembersAPromise` plays every order, for each choice of who promised and who rebooted. `NewestLog.ARememberedPromise…` show when it must still wait.
