# A join that replaced a session passed a sponsor's cap

**Found by** a tester's checker of the record, which a model wrote. Release 0.6.0 has it too.

**How it showed.** A member with one screen acknowledged segment 3 and joined again. A moment for a capped sponsor began at segment 4. The new session was shown the sponsor for 22 s, with a cap of 20 s. The bill was right, since segment 3 had no receipt.

**Cause.** The cap was counted from the session's first receipt, but a capped sponsor could be shown in all of any turn that was planned to reach that far. A viewer who rewound into a turn that had been cut short before its join passed the cap in the same way.

**Fix.** No segment shows a capped sponsor unless it is counted. The count begins at one segment that the token fixes: that of the join if the session can rewind, and otherwise its first receipt. The sponsor can change there in the middle of a turn.

**Wrong at first.** I kept counting from the start of the join's turn, and the tester's rewinding viewer still got 34 s. An old segment is drawn from its own seal, which does not know that its turn will be cut short. The model had used the newest seal for all.

**Tests.** `packages.a_cap_holds_for_a_session_that_plays_from_before_its_first_receipt` and the next.
