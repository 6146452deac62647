# Erasures made a slow backup fail

**Found by** a tester of the session store's fixes, a model.

**How it showed.** With two erasures a second, and one edge whose flushes took 200 ms, `backup` gave up after 32 s with "the cluster map kept changing".

**Cause.** An earlier fix lists erased sessions in the map, and a backup started again at any change of epoch. Release 0.4.0 did so only for revoked members.

**Fix.** It compares the two maps without their epochs and revocations, and keeps the later. Every other use of the epoch was read. Each asks only
which of two maps is newer, or whether one entry has changed.

**Test.** `ScriptedBackup.RevocationsDoNotStartItAgainButAHandoverDoes`.
