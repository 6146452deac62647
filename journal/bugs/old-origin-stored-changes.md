# An origin of an earlier release could change matches after the upgrade

**Found by** a model, among the fixes for mixed releases.

**How it showed.** Such an origin got no links and could not read the map, but it still reached etcd.

**Cause.** Its transactions were conditional only on the store's id.

**Fix.** The key that holds the id now holds the floor too, so the condition of every earlier release fails. This release requires a value between its store's id and its own features, and so will be shut out in turn by a later floor. A second key would not have stopped releases that do not know of it.

**Test.** `StoreFence.*`.
