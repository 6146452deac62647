# Revoking a session id of zeros stopped a whole shard earning

**Found by** an operator tester, a model.

**How it showed.** After `revoke --session` with 32 zeros, every viewer in shard 0 got 403 for each receipt, in every open match. The command and `status` exited with 0.

**Cause.** A partition keeps its bill and its marks under keys that no random session has. The route took any 32 digits, and a record under the bill's key closes the partition.

**Fix.** It answers 400 for those keys, with room for more of them. It is the only route that writes under an id that no edge has signed.

**Test.** `SignIn.AnOperatorRevokesASessionOrAMember…`.
