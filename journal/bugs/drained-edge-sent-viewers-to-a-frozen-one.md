# A drained edge sent viewers to a frozen machine for 20 s

**Found by** the tester of the shards' fixes, a model.

**How it showed.** A viewer's edge froze, and its second URL was in a drained site. That edge answered 307 to the frozen machine until the
map called it dead. The viewer went back and forth, and one segment was 20.9 s late.

**Cause.** A drained edge took the session's first replica that was in service and took connections. A frozen machine does both, and it
owes a drained edge no keepalives, so nothing showed its silence.

**Fix.** The edge probes the replica that it chooses, and passes over one whose answer is 700 ms overdue, unless all are.

**Options.** Making the target a suspect until it answers would have hidden healthy machines from the drain's own searches.

**What remains.** Probing starts with a redirect, so viewers who come within 700 ms of the first are still sent to the frozen machine, and lose one more timeout.

**Test.** `redirects.from_a_drained_machine_pass_over_a_frozen_one_until_it_wakes`.
