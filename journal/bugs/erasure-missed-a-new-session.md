# An erasure missed a session that had just begun

**Found by** the model that tested rights.

**How it showed.** `erase` ran within 2 s of a session's first video. 20 s later, 4 of 5 members were still tied to their sessions.

**Cause.** The erasure overwrote only the profiles that were stored already, and an edge stores one in a later lease round.

**Fix.** It overwrites the profile of every session that it ends, stored or not. It is also [a lasting decision](../lasting-decisions.md), which every reader of profiles consults, and that covers sessions which had ended before.

**Test.** `Accounts.AProfileThatIsStoredAfterAnErasureNamesNobodyButALaterJoinDoes`.
