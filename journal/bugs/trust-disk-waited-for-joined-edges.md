# `recover trust-disk` waited for good if every running edge had joined by token

**Found by** the tester of [the witnesses](../witnesses.md), a model, before they were released.

**How it showed.** After a power loss with one origin machine away, the command said to start the edges. They were running, and nothing was published.

**Cause.** Until etcd works, an origin knows only the edges of its own settings, and it dropped every report from any other. So those edges could not expose a restored disk either, as the same tester showed.

**Fix.** A witness is heard whether or not the origin knows it. It has the mesh's key, and its report changes nothing that is stored.

**Test.** `unknown_edges.are_heard_as_witnesses_and_in_nothing_else`.
