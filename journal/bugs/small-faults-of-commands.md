# Small faults of the commands

**Found by** operator testers, which are models, as leads.

| What you saw | Cause and fix | Test |
|---|---|---|
| Two `revoke`s at once could leave the operator's list short or damaged. | Both read it and wrote one draft. They now take a lock. | `waiting.a_revoke_adds_to_the_list…` |
| With the first origin silent, `revoke --session` took 42 s. | Each request waited 6 s for it. A command now asks such an origin last. | `OperatorClient.*` |
| The service ignored `data_dir` in silence. | Its sandbox allows no other folder, and to obey it now would move clusters off their data. A first start is refused, and a host that has data goes on with a warning. | `Init.TheServiceRefusesADataDir…` |

Four more leads needed no change.
- `status` did not blame the links after a live match was restored, in four restores of six edges.
- An old node that loads a new package's module is safe in this release, since no module or interface has changed.
- A request that `recover` leaves is used up by the member's next start, as it says. The wait for a drain's viewers follows the wait for its shards.
- With two origins dead, `TouchlineTotalsStale` does not fire. The one that is left still has fresh totals, and `TouchlineOriginsAtRisk` covers the fault. This is from reading.
