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

**Test.** `SignIn.ASessionIsRevokedWhicheverMatchItIsOf`.
