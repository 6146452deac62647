# `follow-survivor` split etcd in two

**Found by** the tester of [the fix for a standby's log](follow-survivor-beside-a-standby.md), a model, before it was released.

**How it showed.** The command was run while two of three origin hosts were down. They returned, and the third was paused for 3 s just as it chose to go on alone. The two formed the old quorum and confirmed a match, which was lost when they joined the third.

**Cause.** Only the member that had been asked remembered the comparison. The others held back for just as long as they could see its report.

**Fix.** Every member that sees a comparison joins it, and says so in its report. None goes on alone until each other member in reach has named it as one to wait for.

**The first fix was not enough,** as the model that reviewed it found by reading. The promise was in memory. On real processes, the two others were restarted during the pause, forgot it, and confirmed a write with the old quorum.
Empty members promised nothing, and `trust-disk` overrode a promise. The promise is now a file, which is flushed before it is reported, and goes only when that member starts etcd.

**Cost.** A member that has taken part and then stays away holds up the rest, until it is started with its disk or an empty one.

**Tests.** `NewestLog.WaitsUntilTheOthersHaveAgreedToWaitForIt`, and `etcd_recovery.a_member_that_restarts_still_waits_for_one_that_may_have_gone_on_alone`.
