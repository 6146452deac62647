# `leave` said "safe to stop", and cut off the players that had not moved

**Found by** the model that tested upgrades.

**How it showed.** Five players got 503 for every playlist.

**Cause.** The server discarded the drain's count of viewers.

**Fix.** With viewers left, the edge stays drained and `leave` exits with 1, unless it has `--force`.

**Test.** `test_an_edge_with_a_viewer_who_stays_leaves_only_by_force`.
