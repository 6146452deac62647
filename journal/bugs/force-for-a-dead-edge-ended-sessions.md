# The `--force` that `rotate` advised for a dead edge ended every live session

**Found by** the model that tested keys.

**How it showed.** Live viewers got 401, and nothing had warned of that.

**Cause.** The check of the nodes came before that of open matches, and one flag skips both.

**Fix.** Open matches, and etcd's restarts, are checked first. So the advice about nodes that are down comes only when they are the sole objection.

**Test.** `test_force_is_advised_for_a_dead_edge_only_if_no_viewer_needs_the_key`.
