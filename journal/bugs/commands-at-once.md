# Two commands at once corrupted the secrets, or a pid file

**Found by** the operator tester and the install tester, both models.

**How it showed.** Of 400 pairs of `rotate` commands, 6 left `secrets.json` unreadable, and 51 lost a step that had exited 0. A second
`touchline start` ran on, and left `NAME.pid` naming a dead process.

**Cause.** Neither took a lock. All writers of a file share one draft.

**Fix.** `util::file_lock`, which `up` and `backup` use too. `rotate`, `keys` and `init` hold the keys folder from before they read it, and
wait for each other. `start` holds its nodes' pid files, and refuses if another has one.

**Options.** A draft name for each writer would end the corruption but not the lost step, and a killed command would leave copies of the
secrets behind. The settings' own folder cannot be the lock, since `up` holds that for as long as it runs.

**Tests.** `OperatorsFolder.RotationsAtOnceAreAllRecorded` and `Start.RefusesNodesThatAnotherIsRunning`.
