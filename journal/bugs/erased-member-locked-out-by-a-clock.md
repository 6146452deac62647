# A member who was erased while the clocks were ahead could not join again

**Found by** a tester of the session store's fixes, a model, by reading. A simulation showed it.

**How it showed.** After cluster time had been two hours ahead for an erasure, each of that member's joins got 503 for two hours.

**Cause.** The member's record drops every join that is dated before its erasure, and such a join was refused.

**Fix.** Joins and erasures are ordered by a generation and then the time. A join that an erasure covers takes the next generation, keeps its time, and is made again.
The generation is stored above the time's 44 bits, so older records read as generation 0, and a replica of 0.4.0 drops and keeps the same joins.

**Wrong at first.** The join was dated just after the erasure. The tester of that fix, a model, found that all such joins then have one date, so a later one could count as older,
and a television never counted as watching. With a limit of 2, 8 of 8 televisions were ended and 21 joins got 429. The same script now ends none and refuses none.

**Options, by reading.** Dating the erasure by the time without held steps would not cover a step that outlasts the hold. A new field would need a new kind of record,
at which a replica of 0.4.0 stops reading a batch.

**Cost.** After such an erasure, each of that member's joins to that match takes one more flush.
An edge of 0.4.0 reads a later generation as a time centuries ahead. The tester of this fix, a model, showed that a member who is erased twice during the upgrade, once beside a join,
then gets 503 at every edge that has yet to be upgraded (12 of 12 joins). So the upgrade's steps rule out erasures. No test covers that.

**Tests.** `MemberLimit.AMemberWhoWasErasedWhileTheClocksWereAheadCanJoinAndBeErasedAgain`, and the two named `MemberLimit.…AfterAnErasureByClocksThatWereAhead`.
