# The return of an earlier break ended the next

**Found by** the leads tester, a model. A return for a break that had long ended cut a break of 16 s to 4.

**Cause.** Some sources give a return an id of its own. So an origin let any return end the running break, unless its id was that of an event which overlapped that break.

**Fix.** A return whose id is that of any remembered event ends only that event.

**Test.** `cues.the_return_of_an_earlier_break_ends_no_other`.
