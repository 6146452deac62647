# With five origins, `follow-survivor` followed the stale log, or hung

**Found by** the tester of [the fix for a standby's log](follow-survivor-beside-a-standby.md), a model.

**How it showed.** One origin was behind, one was up to date, and three had lost their disks. The command was run for all three at once, as their logs asked. In one round of six a confirmed match was lost, and in another etcd never started.

**Cause.** Each empty member took its old vote back, and an empty member votes for anybody. Two of them and the stale log were a quorum without the newest log.

The hang was another fault. A member that joins opens its peer port, and asks every other member for its version before it answers anything. Two that start together wait for each other for good.
The first version of this fix let two start together when only one log was left, and hung in its first round, which is how this was found.

**Fix.** The request now always begins a comparison, which every waiting member joins. Empty members then take their votes back one at a time, in the order of their names, and only until the running members are just a quorum.
An election then needs every log, so the newest wins. None does so while a member that had taken part is out of sight, since that one may be starting. If the running logs name different members, or there is a standby,
the logs stop and show themselves instead, and the newest goes on alone.

| Option | Why not |
|---|---|
| Always go on alone, and delete the other way | A running survivor must then be restarted, which takes a second command and a supervisor. It also confirms writes on one disk until the next member has joined. |
| Take votes back only if one log is left | It was the first fix. A member that has taken its vote back looks like a second log, so five members needed the command on nearly every host. |
| Take no vote back while any member is absent | The manual has always let two members of three recover without the third. |

**What remains.** A log that is out of reach when the votes are given is not waited for. If it comes into reach during the election, it can win it.

**Tests.** `etcd_recovery_of_five.three_empty_members_that_are_all_asked_follow_the_newer_of_two_logs` on real etcd, and `NewestLog.IsElectedWith…` and `NewestLog.GetsItsEmptyVotesOneAtATime`.
