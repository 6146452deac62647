# A machine that `drain` called safe to stop took its newest deliveries with it

**Found by** an operator tester, a model.

**How it showed.** With overlays in the picture, a stop right after `drain`, or a rolling restart, left `delivered` short and marked `incomplete` for good.

**Cause.** An edge gathers deliveries for about 10 s before it writes them. `drain` waited only for shards and viewers.

**Fix.** An edge counts the deliveries and marks that it has yet to store, in `touchline_ledger_pending_deliveries`, and reports whether there are any. The status does not list it as `drained` until then, and `drain`, `remove` and
`restart` wait. They fail at their timeout if it cannot store them. To stop the machine gives them up.

**Wrong at first.** The commands went on after 30 s, since a machine that reaches no replica can never store them. The tester of the fix, a model, cut an edge from the other edges:
`drain` called it safe to stop, and `delivered` was 368 of 384. With the cut mended before the stop, it was exact. So that wait is now like the one for shards.

**Wrong again.** The origins cannot tell an edge that is cut from everyone from a dead one, and took silence for "nothing left". A later tester, a model, drained and stopped such an edge: `delivered` was 132 of 144, and marked `incomplete`.

While a match that counts deliveries has begun and is not final, the status now keeps a silent machine under `draining`, with `"silent": true`, unless its last report showed it drained. `drain` then tries the machine's own port.
A refusal shows that it has stopped, so a dead process is still drained with no complaint. Anything else fails the command once the machine has been silent for 20 s. The drain itself stands, and `remove` still takes the machine, so a host that is
switched off can be retired. Trusting the last report before the cut was weighed, but it is up to a second old, and an origin that has restarted has none.

**Cost.** About 10 s for each drain during such a match.

**Options, by reading.** A write at SIGTERM would miss a host that is switched off. Writing at once while draining would count deliveries whose receipts are still on their way.

**Tests.** `delivery_writing.loses_nothing_if…`, `Status.AMachineIsDrainedOnlyOnce…`, `Status.ASilentMachine…`, `Restart.ADrainCallsASilent…`, `Restart.ADrainWaitsUntil…` and `Restart.ADrainFailsIf…`.
