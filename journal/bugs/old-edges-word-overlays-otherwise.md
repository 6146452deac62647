# Open: during an upgrade, an edge of 0.5.0 words a retracted goal otherwise

**Found by** the independent check, which a model wrote, in an upgrade from 0.5.0.

**How it shows.** Two viewers with the same choices get "Goal disallowed" and "Correction" for one event, if only one is at an upgraded edge. The releases also draw bands and work out speeds differently, and an old edge that no origin has heard can serve [the old timeline](../one-timeline.md).

**Why it is open.** 0.5.0 cannot be changed. New edges could use its words, bands and sums until every node is upgraded, but that keeps a second renderer for one old release, and the words would still change in mid-match. The events, their order and the score are the same at both, which is what is promised. The changelog says to upgrade between matches.

**The judge had been eased** to compare no copies across releases at all. We compared every descriptor in three recorded upgrades. Between 0.6.0 and 0.7.0 none differed. From 0.5.0 only the list of events did. So copies must again be the same across releases, but for that one text at an edge of 0.5.0.

**Test.** It takes the old program, which the tests do not have. `independent relocate` shows it, and `test_only_an_edge_of_0_5_0_may_word_a_retraction_otherwise` bounds what the judge lets pass.
