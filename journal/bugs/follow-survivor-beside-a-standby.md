# `recover follow-survivor` loses writes that the standby origin still holds (open)

**Found by** the model that tested the fixes for hosts.

**How it showed.** An origin was being replaced, and was down while ten segments and a match were confirmed. The other two voters then lost their disks. `follow-survivor` went on from the stale voter, although the standby's log was whole. The standby ran on with a log that had diverged, and status called it healthy. Release 0.6.0, in which all four vote, keeps those writes.

**Cause.** The standby's member is an etcd learner, which can neither be elected nor withhold a vote.

**What is fixed.** While a running standby may be ahead of the survivor, the member postpones the recovery and logs what it would lose. It goes on once the standby's member has been stopped, which then joins again empty. A standby no longer keeps the log from advising `follow-survivor`.

**What is open.** The writes cannot be recovered from the standby. That would take rewriting its log to make it a voter, which has not been tried. A standby that is out of reach during the recovery must be restarted by hand. The standby stays, since without it [one lost region](region-lost-during-a-replacement.md) stops the cluster, and this loss takes three faults.

**Test.** `LastVoter.IsFollowedOnlyOnceNoRunningStandbyMayBeAhead`. `LastVoter.KnownIssueAStandbyWithTheNewestLogStartsFromIt` shows what is open.
