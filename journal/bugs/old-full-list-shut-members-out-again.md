# Restoring a backup of 0.5.0 shut out members who had been let back in

Partly open. **Found by** the model that mended [the full list](restore-dropped-revocations-of-a-full-list.md), by reading.

**How it showed.** 0.5.0 had 5,000 members revoked at a backup. One was let back in, and another revoked. After a restore by a later release, the first got 403 again.

**Cause.** A full list of 0.5.0 made room by overwriting a lifted entry, so no list said any longer that the member had been let back in.

**Fix.** That release forgot no other kind of entry. So a restore of such a backup lifts each revocation that a list lacks, if that is still as 0.5.0 left it, with 5,000 entries and no page, and if that list [goes on from the backup](earlier-drill-undid-an-erasure.md) and has an entry that is later than all of the backup's.
The lifting is dated just after the revocation, so any real entry outranks it.

**Wrong at first.** This was judged unsafe, because a list also lacks what it has never heard of. The two conditions rule that out: the store that was backed up wrote the list, and did so after the backup.

Lists with pages were then used too, and [one damaged page lifted revocations](damaged-page-passed-for-whole.md). To let a member in wrongly is worse than to shut one out, so that was taken out.

**What remains.** Once a later release has run, the nodes' lists have pages. Such members must then be let back in again. `later_erasures.known_issue_whom_a_full_list_forgot…` is expected to fail.

**Test.** `later_erasures.a_member_whom_a_full_list_of_an_old_release_let_back_in_and_forgot_stays_in`.
