# A join that raced its member's erasure stayed live, and was on no record

**Found by** the fourth record tester, a model, by reading. A simulation showed a window of about 40 ms.

**How it showed.** The session escaped the member's limit and every later erasure.

**Cause.** The erasure read the record, ended what it saw, and then dropped every join dated before it, including one that had been stored meanwhile.

**Fix.** Its first step also stores a fence at a majority. A join is either read there and ended, or sees the fence and takes a later generation.
The fence is a second member's record, with no sessions. At first it was kept as a reserved version, which gave that field another meaning.

**Options, by reading.** Dropping only up to the newest join that was seen would keep a failed join's trace on a minority. Having the last write return what it dropped
loses that list if the reply is lost.

**Cost.** An erasure takes one more flush in each match, or two after a clock was ahead.

**Test.** `MemberLimit.AJoinThatRacesAnErasureIsEndedByItOrByTheNext`.
