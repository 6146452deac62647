# A shared session's hold lapsed when its replicas restarted in turn

**Found by** a tester's checker of the record, which a model wrote. Every replica lost its memory within 14 s, and five screens played freely for 7 s.

**Cause.** Replicas count screens in memory, and need 14 s to tell. An edge's hold lapses unless one of them renews it.

**Fix.** An edge's lease rounds say which sessions it has lately been told are shared. A replica that has not yet run for long enough to tell takes its word, once. From there the hold lasts only while the session asks for second copies, as usual. Storing the verdict was rejected, since it would take a write for something that a few rounds rebuild.

If all the replicas and the session's edges restart together, the hold takes its usual time to return.

**Test.** `copy_counter.takes_an_edges_word_for_a_hold_after_a_restart_but_only_once`.
