# A viewer whose first edges had been drained was stranded by one restart

**Found by** the clients tester, a model.

**How it showed.** The join's three machines were drained and stopped, and the viewer played on at a fourth. That one restarted,
and the picture stopped for good, with six healthy machines in service.

**Cause.** Both players fixed their URLs at the join. A redirect changed only the current one, which a failover then forgot.

**Fix.** Both keep each URL that has served. After a move the module also reads the session's present URLs from the master
playlist, so it survives the loss of its new edge too.

**Options.** A header with the URLs on each redirect: browsers hide a redirect's headers, and the master already has them.

**Tests.** "it goes back to an edge that has served it…" in `tests/web/session.test.js`, and
`Routes.KeepAMachineThatARedirectNamedOnceItHasServed`.
