# A rolling restart acted on what it had seen at its start

**Found by** two operator testers, both models.

**How it showed.** An origin host crashed during a restart, which then stopped a second: viewers waited 5.6 to 5.9 s between two
segments. A machine that was drained meanwhile, and called safe to stop, was put back in service.

**Cause.** The origins and members were checked once, and the active machines were listed once.

**Fix.** Before and after each step, every origin and member must have answered since that wait began. Each batch is read from the
map when its turn comes. Its `undrain` names the epoch of its own drain, so the origins refuse it after a later one.

**Test.** `maintenance.a_rolling_restart_stops_no_origin_host_while_an_etcd_member_is_away` and
`maintenance.a_rolling_restart_undoes_no_drain_but_its_own`.
