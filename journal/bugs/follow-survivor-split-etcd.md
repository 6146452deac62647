# `follow-survivor` split etcd in two

**Found by** the tester of [the fix for a standby's log](follow-survivor-beside-a-standby.md), a model, before it was released.

**How it showed.** The command was run while two of three origin hosts were down. They returned, and the third was paused for 3 s just as it chose to go on alone. The two formed the old quorum and confirmed a match, which was lost when they joined the third.

**Cause.** Only the member that had been asked remembered the comparison. The others held back for just as long as they could see its report.

**Fix.** Every member that sees a comparison joins it until its process ends, and says so in its report. None goes on alone until each other holder of a log has named it as one to wait for.
Empty members now take their old votes back only if a single log is left. With two left of five, they had once elected the stale one.

**Tests.** `NewestLog.WaitsUntilTheOthersHaveAgreedToWaitForIt`, and `NewestLog.NeedsNoComparison…`.

**What remains.** The agreement is in memory, so it is forgotten if the others all restart during such a pause. With five origins, running the command for three emptied members at once can still leave etcd without a quorum, as in 0.6.0. That was not traced.
