# The history of a late flush dropped its own roll call

**How it showed.** `planted_roll_call_ignores_restarts` failed: `ALateFlush.*` passed with the bug planted. Only the test was wrong.

**Cause.** The history dropped every envelope that held a merge. Once roll calls waited for company, the one to the slow replica shared an envelope with another round. So the write was never confirmed, with or without the check of incarnations.

**Fix.** Only envelopes with a copy of the receipt are dropped, and the test checks that the roll was called. `ALateFlushThroughGateways.*` shows the same guard for a writer that has no link to the replica. Both fail with the planted bug.
