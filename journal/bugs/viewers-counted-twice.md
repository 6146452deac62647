# The status counted a viewer who fails over twice

**Found by** the tester that tried the pages, a model.

**How it showed.** After a site of a network with 31 viewers was frozen and thawed, the control room said 41, and once 57, for about 20 s.

**Cause.** The status counts places. A machine that takes a viewer tells the others to release theirs 2.5 s later, but it left out any that
was not working then, which is the very one that the viewer had left. That one kept the place for 30 s.

**Fix.** It remembers those places for a minute, and tells the machine once that has been back for 2.5 s.

**Second fix.** Until that release the viewer still counted twice. The old place is real for that long, since the viewer may go back to it. So the status now counts viewers, and places only decide whether a site is `full` or drained.

An edge's report gives most viewers as a number, and names those who may have a place elsewhere: newcomers, those who have been quiet for 3 s, and those whom it has just handed over. The origins count each name once.
Reports are made at different moments, so a newcomer is left out for 4.5 s. By then its old edge has named it, or that edge's last report has expired. Quiet is measured from when a request reached the host, since a machine that thaws reads old ones.

In simulation, with the reports a third of a second apart, the total was exactly 90 in every tenth of a second while 90 viewers left a running edge and came back. After freezes of 3 to 70 s it never passed 90.
On real processes 20 viewers moved twice. 28c9a5b said 20 or 40, and now every reading is 20.

**Limits.** A report has at most 256 names in each of two lists, which is 4 kB. Beyond that, an edge counts a viewer until it has missed a segment. The gauge `touchline_viewers` still counts places.

**Options.**

| Option | Why not |
|---|---|
| Tell the old edge at once | The two reports still differ by up to a second, and a frozen edge hears nothing. |
| Count only those who have fetched lately | It leaves out stock players on long segments. |
| Name every viewer | At 1.2 million viewers each origin would get 10 MB a second. |
| Each edge reports how many it took from each other edge | A player need not say where it came from, and the guess is wrong for one that goes home. |
| Replicas compare the edges' lease rounds | It was built for the first fix, and dropped when its test showed that places were already being released. |

That left the total [too low after a large move](movers-were-counted-nowhere.md).

**Tests.** `viewer_census*`, `Status.AViewerWithTwoPlaces…`, `moves.count_nobody_twice_for_long_after_a_site_has_thawed` and `FailingOver.*`.
