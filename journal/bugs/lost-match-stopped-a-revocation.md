# `revoke --session` stopped at a match that had lost impressions

**Found by** a tester of the session store's fixes, a model, by reading. The test showed it on real processes.

**How it showed.** The command failed, and the session went on in a match that came later in the list.

**Cause.** After ending the session in each match it read its impressions there, which gets 503 for good after a loss.

**Fix.** It ends the session everywhere first, and then reads with `partial=true`.

**Test.** `session_store.a_match_that_lost_impressions_does_not_stop_a_revocation_in_another`.
