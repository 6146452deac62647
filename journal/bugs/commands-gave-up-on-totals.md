# A command gave up on totals that would have been there in a second

**Found by** CI, in which `test_match_commands.py` failed now and then.

**How it showed.** `touchline report`, just after the cluster's start, said that no node could answer and asked whether the cluster was running. `impressions` and `trace` could do the same.

**Cause.** An origin has no totals until every shard has reported and it has added them up. That took 0.7 s after `touchline up` was ready. It rightly answers 503 with `Retry-After` until then, and also while a bill is being stored. The commands asked each node once, within a few milliseconds.

**Fix.** When no node has answered a `GET` and one has sent `Retry-After`, a command waits and asks again, for up to the 30 s within which totals are promised. A loss has no `Retry-After`, and is still reported at once. Waiting for totals in `touchline up` would have mended only the first of these cases.

**Test.** `OperatorClient.AReadIsMadeAgainOnlyIfANodeSaysWhen`.
