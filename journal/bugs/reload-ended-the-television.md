# At the member limit, a phone that reloaded ended the television about half the time

**Found by** the ledger tester, a model.

**How it showed.** With `max_sessions = 2`, a phone dropped its connection and joined again 0.5 s later, with no `DELETE`. In 9 to
14 of 20 households the television was ended.

**Cause.** Both sessions had been watching, so the tie went to whichever had asked first after the last segment.

**Fix.** The edge that serves a session, when it is asked as a replica, reports one whose newest request was closed unanswered as
having left. A later fetch at any edge outweighs that, so a failover is not taken for leaving.

**Options.** Counting an open request as a fetch does not help a television that is behind the live edge, and so holds none.

**Test.** `MemberLimit.ASessionWhoseViewerHungUpEndsFirst`.
