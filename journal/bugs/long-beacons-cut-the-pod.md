# Long tracking URLs cut a viewer's ads without a word

**Found by** the model that tested bills. The server chose six ads, and viewers got two.

**Cause.** A decision was cut at 32 KiB, since it lay in the session's record.

**Fix.** Beacons are stored apart, and may come to 1 MiB. An ad that would pass that is logged.

**Test.** `ad_failover.long_beacons_outlive_the_edge_that_asked`.
