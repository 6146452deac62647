# Commands trusted local files that the manual lets go out of date

**Found by** the operator tester and the install tester, both models.

**How it showed.**
- The manual's change of address ended in an `undrain` that polled the old one for ever.
- A restore brought an old address back, and after an `add` every older host refused to restore.
- After `remove`, `up` waited for the removed machine, and could never reopen its folder.
- `rotate` in a copy of the folder changed the original's secrets.

**Cause.** They took members and addresses from `cluster.json` or the host's settings, and not from the cluster's map. `cluster.json` also
names the settings by an absolute path.

**Fix.** `undrain` asks the map's address, and `add` writes changed addresses to `cluster.json`. `restore` compares only the nodes that both
sides have, and ignores an address that the map knows as a former one. `up` stops a machine that the map calls removed. The settings beside a
`cluster.json` come before the path in it.

**Options.** A relative path in `cluster.json` would not mend folders that a release wrote. Having `add` rewrite the whole file needs the
operator's keys, which whoever runs it may lack.

**Tests.** `Commands.AChangeOfAddressWorksAsTheManualSaysAndOutlastsARestoreFromOldSettings`,
`Commands.TheClusterIsHealthyWithoutAMachineThatWasRemoved` and `OperatorsFolder.ARotationInACopyLeavesTheOriginalAlone`.
