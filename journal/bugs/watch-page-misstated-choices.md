# The watch page's pickers and messages disagreed with the service

**Found by** three testers, all models: the clients tester, the one that followed leads, and the one that tried the pages.

**How it showed.**
- A reload lost a pick whose earlier one had been stored but not answered. The picker named one sponsor and another was billed.
- The page said "Saved" for the first of two picks while the second was failing.
- Joining afresh forgot the choices, and another device's change left the pickers stale.
- A refusal gave the wrong reason, and the next segment cleared it. The pickers worked after the end.
- After the end a reload showed no score, and the start of a shoot-out showed "None so far".

**Cause.** The page took the last *answer* for what is stored, and had no notion of a change that is still open.

**Fix.** It saves whether a pick is unanswered, and sends it again if so. Only the last pick's answer writes the message. With
nothing open, the pickers follow the newest version that a segment states. The choices outlive the session, and the last overlay of
a match that was watched to its end outlives the page.

**A wrong first try.** Closing the page aborts the open change, which was taken for a refusal and cleared the mark. The tester's
script still passed, since the pickers then followed the service. The new test did not.

**What remained.** Someone who opened the link after the end [saw no score](no-score-after-the-end.md).

**Tests.** `tests/web/watch_choices.test.js`.
