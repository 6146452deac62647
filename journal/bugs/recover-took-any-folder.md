# `recover` took a folder that was no member's, and said that it had worked

**Found by** an operator tester, a model.

**Cause.** It asked only whether the folder held a log, so `empty` and `follow-survivor` left their request in any other, such as the one above the member's.

**Fix.** The folder must be in use by a member, or have been so. `empty` also takes an origin's data folder, but not an edge's, which has a ledger.

**Wrong at first.** We also took a blank folder, as a new machine's is. A later tester, a model, suspected what a run confirmed: any empty folder got the request,
and the command exited with 0. On a new machine the member must now be started first, and its log names the folder.

**Test.** `recover.refuses_a_folder_in_which_nothing_would_read_its_request`.
