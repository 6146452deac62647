# The promise of a finished `follow-survivor` kept etcd from starting later

**Found by** the tester of [promises on disk](follow-survivor-split-etcd.md), a model, before they were released.

**How it showed.** One of five members went down after it had promised, and before it had joined again. After a later power loss it drew the others into its old comparison. They all waited for a member that was gone, and `trust-disk` did nothing.

**Cause.** A promise was also an invitation, and the others copied the names in it.

**Fix.** Only a process that has been asked, or has seen one that was, invites the others. A promise that is read from disk binds its own member alone. That is enough for safety, since those that never promised are too few for a quorum.

**What remains.** In the tester's story the member had no log, so two of five were lacking, and [`trust-disk` is needed](power-loss-and-an-absent-origin.md). It now works.
A new `follow-survivor` still waits for the members that an old promise names, since one of them may have gone on alone. If you know that none has, empty the folder of the member that went down with its promise.

**Test.** `NewestLog.APromiseThatIsOnlyRememberedBindsItsMemberAndNoOther`.
