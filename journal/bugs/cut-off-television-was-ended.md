# A phone's join ended a television whose edge had just been cut off

**Found by** the second record tester, a model, whose checker met it under load.

**How it showed.** A member had a television that was watching, and four sessions that had been idle for 15 s. The television's edge was cut off, and a
phone joined 3.1 s later. The television got 403 for good, and the idle sessions stayed.

**Cause.** Replicas remembered an edge's lease rounds for 3 s. With no news of a session, its join was taken for its last fetch, so the television
looked the longest idle.

**Fix.** They remember them for 10 s, by when a viewer has failed over and been reported again.

**Cost.** Each replica keeps about three times as many rounds in memory.

**Options, by reading.** Sparing every session of which nothing is known while a replica is silent would spare those that left long ago, and end a
viewer who is watching.

**Test.** `MemberLimit.ATelevisionWhoseEdgeHasJustBeenCutOffOutlastsIdleSessions`.
