# The status counted a viewer who fails over twice

Partly open. **Found by** the tester that tried the pages, a model.

**How it showed.** After a site of a network with 31 viewers was frozen and thawed, the control room said 41, and once 57, for about 20 s.

**Cause.** The status counts places. A machine that takes a viewer tells the others to release theirs 2.5 s later, but it left out any that
was not working then, which is the very one that the viewer had left. That one kept the place for 30 s.

**Fix.** It remembers those places for a minute, and tells the machine once that has been back for 2.5 s.

**What is still open.** Until then the viewer counts twice. The old place is real for that long, since the viewer may go back to it. Leaving it out of the count would take
a further message for each viewer in the middle of a failover, and was not built. It would only shorten the error: the status adds up
reports that were made at different moments, so a viewer who moves between two of them is still in both. The expected failure is `moves.known_issue_count_nobody_twice…`.

**Options.** Counting only those who have fetched lately would leave out stock players on long segments. Having replicas compare the edges' lease rounds
was built, and worked in simulation. It was dropped when its test on real processes showed that places were already being released.

**Tests.** `moves.count_nobody_twice_for_long_after_a_site_has_thawed` and `FailingOver.*`.
