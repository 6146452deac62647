# Two alerts stayed quiet in the trouble that they are for

**Found by** the install tester, a model, with a real Prometheus.

**How it showed.** With totals stale and one origin restarted, the lags were 85.7, 82.2 and infinite, and `TouchlineTotalsStale` never
fired. With a site drained, Prometheus saw a capacity of 30 where 20 was left, and `TouchlineNoRoomToLoseASite` stayed quiet.

**Cause.** A median interpolates, and infinity times zero is not a number. The lag is also that of the newest statement, so one stale
match did not show. `touchline_capacity` was set once, at the start.

**Fix.** The rule clamps the lag, and also counts matches whose own totals are stale. A machine that is not active reports no capacity.

**Test.** "an origin that has never had totals does not silence stale ones" and "one match's totals are stale" in tests/alerts, and
`maintenance.a_rolling_restart_undoes_no_drain_but_its_own`.
