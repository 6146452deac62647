# Open: a restore undoes an erasure that an earlier release made

**Found by** the model that tested the floor of features and the lasting decisions.

**How it showed.** A member was erased under 0.6.0. This release restored a backup from before that, and `members/find` listed the session.

**Cause.** Those erasures are only in the ledgers that the restore sets aside.

**Why it is open.** To hide every member of an older backup would take the reach out of its reports. Reading the old ledgers was not tried. The member must be erased again.

**Test.** `later_erasures.known_issue_one_that_an_earlier_release_made_is_in_no_list` is expected to fail.
