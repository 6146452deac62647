# Open: an erased session can be reported under the wrong language

**Found by** a tester's checker of the record, which a model wrote, in one session of some 1,400.

**Cause, by reading.** The session's edge was killed half a second after the join, before it had told the replicas who was watching. An erasure then stored a blank profile, and a profile has no value for an unknown language. So the session's one impression was listed under the match's first language.

A fix needs a new field in the stored profile. It has not been tried, and there is no test.
