# A join that replaced a session passed a sponsor's cap

**Found by** a tester's checker of the record, which a model wrote. Release 0.6.0 has it too.

**How it showed.** A member with one screen acknowledged segment 3 and joined again. A moment for a capped sponsor began at segment 4. The new session was shown the sponsor for 22 s, with a cap of 20 s. The bill was right, since segment 3 had no receipt.

**Cause.** The cap was counted from the session's first receipt, but a capped sponsor could be shown in all of any turn that was planned to reach that far. A viewer who rewound into a turn that had been cut short before its join passed the cap in the same way.

**Fix.** No segment shows a capped sponsor unless it is counted. A session that can rewind counts from the turn of its join, which is already sealed, and no longer from its first receipt, which may lie ahead. Any other session counts from its first receipt, so its sponsor can change there in the middle of a turn.

**Tests.** `packages.a_cap_holds_for_a_session_that_plays_from_before_its_first_receipt` and the next.
