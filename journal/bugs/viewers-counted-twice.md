# The status counts a viewer who fails over twice

**Open. Found by** the tester that tried the pages, a model.

**How it showed.** After a site of a network with 31 viewers was frozen and thawed, the control room said 41, and once 57, for about 20 s.

**Cause.** The status counts places, and the old edge keeps the viewer's for 30 s.

**Options, by reading.** Counting only those who have fetched lately would leave out stock players on long segments.

**Test.** `Operating.KnownIssueAViewerWhoFailsOverIsCountedOnce`, an expected failure.
