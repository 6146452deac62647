# A machine that `drain` called safe to stop took its newest deliveries with it

**Found by** an operator tester, a model.

**How it showed.** With overlays in the picture, a stop right after `drain`, or a rolling restart, left `delivered` short and marked `incomplete` for good.

**Cause.** An edge gathers deliveries for about 10 s before it writes them. `drain` waited only for shards and viewers.

**Fix.** An edge counts the deliveries and marks that it has yet to store, in `touchline_ledger_pending_deliveries`, and reports whether there are any. The status does not list it as `drained` until then, and `drain`, `remove` and
`restart` wait. They go on after 30 s, since a machine that reaches no replica can never store them, and the figure then says that it is incomplete.

**Cost.** About 10 s for each drain during such a match.

**Options, by reading.** A write at SIGTERM would miss a host that is switched off. Writing at once while draining would count deliveries whose receipts are still on their way.

**Tests.** `delivery_writing.loses_nothing_if…`, `Status.AMachineIsDrainedOnlyOnce…` and `Restart.ADrainWaitsUntil…`.
