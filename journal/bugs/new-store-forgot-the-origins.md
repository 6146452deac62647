# After `recover empty`, edges dialled only origins that had been retired

**Found by** a tester of the operator's drills, a model.

**How it showed.** All three origins had been replaced, and later lost their disks. The edges followed the new store, and then every site stayed down, even after a restart.

**Cause.** An edge's settings need not name later origins, since its map does. It set that map aside with the old store, and began again from its settings.

**Fix.** An edge that has no map of its store also dials the origins of the last map that it has set aside. Passing them on in memory would have stranded an edge that restarted before it had saved the new map.

**Limit.** An edge with an empty disk still needs settings that name a running origin.

**Test.** `saved_feed.an_edge_that_changes_store_still_knows_the_origins_that_its_settings_lack`.
