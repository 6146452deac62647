# A viewer who kept changing edge made the ad server be asked each time

**Found by** the model that followed up other testers' leads. Each viewer was asked about 4 to 7 times for one break.

**Cause.** An answer that came after another edge had claimed the viewer was thrown away.

**Fix.** Nothing is claimed. An edge offers any answer that it gets, and asks only if the replicas have none.

**Test.** `ad_failover.each_edge_asks_once_however_often_the_viewer_moves`.
