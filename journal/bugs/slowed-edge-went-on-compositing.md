# An edge that lost its processor went on compositing while its viewers gave up

**Found by** the overload tester, a model.

**How it showed.** Three edges with 2,000 of the simplest players each lost nine tenths of their cores. 884 to 1,462 segments were late, although
plain ones would have been on time.

**Cause.** Only slow writes told an edge that it was short of processor, and none is written until a composite is ready. So it rendered towards
the deadline of 1.8 s, and began its 204s too late to finish them. The players left at 800 ms, for edges that were as slow.

**Fix.** Compositing measures its own slowdown within a burst. At four times or more, the time to write is predicted from that. If the loop cannot
afford a 204 and another request for everyone, composites are given up in time to answer all within 650 ms of the base.

**Options.** Counting the slowdown as a lasting shortage was not built: with nothing rendered it would not be measured again for 10 s.

**Cost.** Such an edge sends plain segments to players that would have waited for their own.

**Test.** `starvation.compositing_that_has_lost_its_processor_is_given_up_before_the_simplest_player_leaves`. About 3,000 give up without the fix.
