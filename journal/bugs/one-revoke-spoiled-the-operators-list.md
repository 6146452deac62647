# One `revoke` spoiled the operator's list for good

**Found by** the model that tested the operator's commands. No release has it.

**How it showed.** A backup was restored on empty disks, and `--revocations` was forgotten. The operator revoked one member, and then restored again with the list. No session named its member, although that list lacked nothing.

**Cause.** The first restore hid every member by an entry in the list of revocations, and `revoke` copied that entry to the operator's file. The file then looked as if it had been begun after the loss.

**Fix.** [That is no entry any more](earlier-drill-undid-an-erasure.md). A list records what had been lost when it was begun, and no update raises that.

**Test.** `later_revocations.come_back_from_the_operators_list_though_it_was_forgotten_and_has_grown_since`.
