# After the desk's correction, the supplier's backlog was refused for good

**Found by** the model that tested a match day.

**How it showed.** Desk and supplier each sent a revision 1 of one goal. Every batch with the second of them got 409, so 1–0 stayed on air at 1–1.

**Cause.** Two writers shared one series of revisions, and one conflict refused its whole batch.

**Fix.** A writer who names itself in `amended_by` has a series of its own. A conflict holds up no other line. The answer is still 409, because a 200 would hide a supplier that has begun its ids again.

**Found by the model that tested the fix.** A supplier that used an id again, and retracted it in the same batch, took the first goal with that id off the score. Such lines now conflict too.

**Test.** `named_events.a_conflict_is_named_and_holds_up_no_other_event`, and the test after it.
