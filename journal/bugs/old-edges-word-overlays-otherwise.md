# During an upgrade, an edge of 0.5.0 makes other overlays

Fixed for the words of a corrected goal, and otherwise open. **Found by** the independent check, which a model wrote, in an upgrade from 0.5.0.

**How it shows.** Two viewers with the same choices get "Goal disallowed" and "Correction" for one event, if only one is at an upgraded edge. The releases also draw bands and work out speeds differently, and an old edge that no origin has heard can serve [the old timeline](../one-timeline.md).

**Cause, of the words.** The origin marks a retraction as `replaced` if another goal comes with it, and 0.5.0 knows no such mark.

**Fix.** The origin also leaves out what such a retraction cancelled. Every release words a retraction that cancels nothing as a correction. On real processes, with upgraded origins and an edge of each release, the two descriptors differed without this and were the same with it.

**Wrong at first.** We had looked only for a way to make new edges speak as old ones do, which keeps a second renderer. The origin could say it in a way that both understand.

**Why the rest is open.** That does not work for bands, which each edge draws with its own code, and 0.5.0 cannot be changed. The events, their order and the score are the same at both, which is what is promised. The changelog says to upgrade between matches.

**The judge had been eased** to compare no copies across releases at all. We compared every descriptor in three recorded upgrades. Between 0.6.0 and 0.7.0 none differed. From 0.5.0 only the list of events did. So copies must again be the same across releases, but for that one text at an edge of 0.5.0.

**Tests.** `football.a_corrected_goal_is_not_disallowed_at_an_edge_that_knows_nothing_of_replacing` shows the fix. The rest takes the old program, which the tests do not have. `independent relocate` shows it, and `test_only_an_edge_of_0_5_0_may_word_a_retraction_otherwise` bounds what the judge lets pass.
