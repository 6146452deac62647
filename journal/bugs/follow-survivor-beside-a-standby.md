# `recover follow-survivor` lost writes that the standby origin still held

**Found by** the model that tested the fixes for hosts.

**How it showed.** An origin was being replaced, and was down while ten segments and a match were confirmed. The other two voters then lost their disks. `follow-survivor` went on from the stale voter, although the standby's log was whole. Release 0.6.0, in which all four vote, keeps those writes.

**Cause.** The standby's member is an etcd learner, which can neither be elected nor withhold a vote.

**Fix.** The members in reach stop voting and compare their logs. The one with the newest appends an entry that promotes itself, marks every entry as committed, and starts with `--force-new-cluster`. The others join it empty, and the origins then take the standby's vote away again. Nobody goes on alone while the absent members could be a quorum. With no standby, empty members still [just vote for the survivor](five-origins-followed-the-stale-log.md), which needs no restart.

| Option, by reading | Why not |
|---|---|
| Wait until the standby is stopped, and say what is lost | It was the first fix. The writes were still lost. |
| `--force-new-cluster` alone | It leaves a learner with no voter. It also drops entries that were confirmed, if this member had not yet heard so. |
| Copy the standby's log to an emptied voter | It needs a transfer between hosts, and every checksum in the log depends on the member's id. |
| Restore a snapshot of the standby | It needs `etcdctl`, and lacks entries that were logged and not applied. |
| The command restarts a running member itself | Repeating it on a cluster that has recovered could cost the quorum. So the origin beside the member does that, and withdraws the request if etcd answers. |

Two other rules stood in the way. A member would not join if etcd then lacked a quorum until it had started, which is always so for the second. And the origins stopped looking at the votes once they were right.

**Cost.** Each origin lists etcd's members every 5 s. We now write two records of etcd's log format, as well as reading it.

**Tests.** `three_regions.writes_that_only_the_standby_still_has_are_recovered`, on real etcd, and `NewestLog.*`.
