# An edge confirmed no writes while it made its copy for a backup

**Found by** a model that listed the manual's caveats.

**How it showed.** A commit that came after the copy had begun was confirmed only when the copy was done. With a site already lost, a shard of three replicas then had no majority for that long.

**Cause.** The ledger has one thread and one connection, which holds an exclusive lock. The copy ran there, and read every value twice.

**Fix.** The writer moves its log into the file, and turns checkpoints off. The file then stays as it is, while commits go to the log. A second thread opens it as immutable, checks it and copies it. If the writer has had to close the file meanwhile, the copy is given up.

| Option, by reading | Why not |
|---|---|
| An ordinary second connection | It needs shared locks and a mapped index file, which would change every commit for the sake of a rare copy. |
| SQLite's backup calls, a few pages between commits | They copy free pages too, which may hold erased members, and check no value. |

**Cost.** The log grows while the copy runs, and each edge has one more idle thread.

**Tests.** `SqliteDisk.CommitsGoOnDuringACopyWhichHasExactlyThoseBeforeIt` and `SqliteDisk.ACopyLeavesTheFileLocked`.
