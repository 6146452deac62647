# A rebuilt index disowned pages that came back

The model that tested copies started every origin once with its archive unmounted. With all the files back, the replay still got 410. It also found that `restore --partial` dropped a whole archive for one damaged index.

A page that a rebuild could not find was never looked for again, and a restore copied only what the index named. Blank entries are now reviewed for as long as they last, and a restore that cannot read an index copies all of that match's files.

The tests are `ArchiveFaults.ALostIndexIsMadeAgainAndALostPageIsAGap` and `ScriptedBackup.APartialRestoreDoesWithoutDamagedFiles`.
