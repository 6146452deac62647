# Open: a final bill's details are lost with the edges' disks

**Found by** the model that wrote the bill.

**How it shows.** If most of a shard's disks are lost after the totals are final, the totals stay, but requests by stretch or by session get 503.

**Cause.** The origins store only the totals. The details have the same five replicas as every impression, and are in backups.

| Option, by reading | Why it was not built |
|---|---|
| Store the stretches with the totals | They are small enough, but an auditor needs the sessions, which would still be lost. |
| Copy every session's runs to the origins | With packages each turn is a run, so a million viewers have some hundred million. It would be a second ledger, with its own repair and erasure, and three origins lose their disks sooner than five edges do. |

No answer is wrong, and a backup after the bill keeps everything.

**Tests.** The end of `Accounts.ABillNeverChangesAndIsNeverReadInPart` shows the refusal. `the_bill.has_all_its_details_again…` wipes every disk of a real cluster and restores a backup, and the figures by stretch, session and viewer are then the same, and final.
