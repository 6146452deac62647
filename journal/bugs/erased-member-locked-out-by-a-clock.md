# A member who was erased while the clocks were ahead could not join again

Partly open. **Found by** a tester of the session store's fixes, a model, by reading. A simulation showed it.

**How it showed.** After cluster time had been two hours ahead for an erasure, each of that member's joins got 503 for two hours.

**Cause.** The member's record drops every join that is dated before its erasure, and such a join was refused.

**Fix.** The join is dated just after the erasure, and made again. Dating the erasure by the time without held steps would not cover a step that outlasts the hold.

**What is still open.** The tester of this fix, a model, found that all such joins then have one date. A later one can count as older and get 429, and a television never counts as watching.
Keeping the join's own time apart from its place after the erasure would need a new stored field. That was not tried. The expected failure is `MemberLimit.KnownIssueJoinsKeepTheirOrder…`.

**Test.** `MemberLimit.AMemberWhoWasErasedWhileTheClocksWereAheadCanJoinAndBeErasedAgain`.
