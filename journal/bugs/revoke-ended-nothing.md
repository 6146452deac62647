# `revoke --session` said "ended" and ended nothing

**Found by** the guards tester, a model.

**How it showed.** With two matches, `touchline revoke --session ID` printed "The session has ended." The session played
on, and its receipts were confirmed.

**Cause.** `--match` silently stood for `final`. A session's id does not name its match, so the mark was stored under the
wrong one. The command read nothing before it spoke.

**Fix.** Without `--match` the command ends the id in every match, as `erase` does. It says "has ended" only where it finds
the session's impressions. Otherwise it says what is true, that no such session can now watch, and asks for the id and the
match to be checked.

**Options.** Requiring `--match` would break released scripts, and would still mislead with the wrong match. Answering 404
for an unknown session cannot be done: a session that has earned and changed nothing leaves no trace in its shard, and a
write for each join would make joins depend on one more quorum.

**A mistyped id still looked like a real one,** as a tester of the service, a model, found. A restreamer acknowledges nothing, so its session had no impressions, and the command said "check the id" either way.

We had been wrong that such a session leaves no trace. Its shard has none, but every join is stored in its member's record. An id does not name its member, so the new lookup
asks each shard that holds members, 64 at most, and each searches its records of that match. At 1.2 million viewers that is 19,000 records a shard. It adds nothing to a join, and is right for
sessions of earlier releases. The command revokes first and looks afterwards, so a failed lookup stops nothing. It leaves out matches whose totals are final, which would have to be read from disk.
The search stops at the first match that cannot answer, since matches share their replicas. It at first went on, and with those down took 38 s for nine matches.

A member is looked up by their own record, and `--undo` says if they were not revoked. Both still exit with 0, since a member may be shut out before joining, and a repeat must succeed.

We also weighed check digits in the id, which would call every earlier id mistyped, and the replicas' memory of recent fetches, which lasts only 10 s.

**Tests.** `SignIn.ASessionIsRevokedWhicheverMatchItIsOf`, `SignIn.RevokeWaitsOnlyOnceForReplicasThatAreDown` and `SignIn.RevokeTellsAMistypedIdFromARealOne`.
