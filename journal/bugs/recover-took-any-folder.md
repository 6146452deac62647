# `recover` took a folder that was no member's, and said that it had worked

**Found by** an operator tester, a model.

**Cause.** It asked only whether the folder held a log, so `empty` and `follow-survivor` left their request in any other, such as the one above the member's.

**Fix.** The folder must be in use by a member, have been so, or be blank, as a new machine's is. `empty` also takes a node's data folder, for an origin's sake. It cannot tell an edge's from that.

**Test.** `recover.refuses_a_folder_in_which_nothing_would_read_its_request`.
