# Interrupted commands could not be run again

**Found by** the operator tester and the install tester, both models.

**How it showed.**
- After Ctrl-C in `rotate … finish`, its repeat said that the next step was `start`. All 9 nodes went on taking the old token.
- An interrupted `backup` left a folder that its repeat refused.
- `init --add`, repeated, added each machine a second time. By reading, `init` refused to go on after it had made the keys.

**Cause.** Each recorded its work before it was complete, and could not tell its own remains from anything else.

**Fix.** `rotate`, `backup` and `init` leave a file whose name ends in `.unfinished` until they are done. The next `rotate` first writes the copies that an
unfinished step owes. `backup` removes its own parts from a folder with that mark. `init --add` adds nothing if those machines have been added before,
unless it is given `--again`.

**Mistakes in the first fix,** found by its tester, a model. The backup's mark was called `unfinished`, and everything beside it was deleted, so a
folder of backups with one of that name was emptied. `init --add` knew only the very last addition. Two `init`s at once still mixed their keys.

**Options.** Letting `finish` always succeed would tell an operator who had never started that the old secret is refused. Recognising a
backup by its parts could empty somebody's own `edges` folder. Skipping every host that has an edge of that site would break the released
way to add a second one.

**Tests.** `OperatorsFolder.AStepThatStoppedHalfWayIsCompletedByItsRepeat`, `.InitCanBeRepeated`, `.InitThatStoppedAfterTheKeysStartsAfresh`,
and `ScriptedBackup.OneThatWasInterruptedIsTakenAgainButNoOtherFolderIsEmptied`.
