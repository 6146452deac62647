# A handover that was planned for two sites made a whole shard short after the third was back

**Found by** the tester of the shards' fixes, a model.

**How it showed.** On three sites of two, one machine was drained. The operator drained its neighbour and at once undrained the first.
`undrain` exited 0 with no short shards, and a second later there were 8, each with two of its three replicas in one site.
That site's death then stopped half the sessions' changes.

**Cause.** The planner abandoned a handover only if a successor had stopped running, or if the old replicas were wanted again.
One that was planned for a smaller network ran to its end.

**Fix.** The planner also abandons a handover whose successors would not be whole, in the same map as the change that outdates it.
The old replicas hold everything until a handover's last step, so nothing is lost but the copying.

**Options.** Counting such a shard as short would make `undrain` wait, and would still put a majority in one site meanwhile.
Abandoning every handover whose successors differ from the plan would restart repairs whenever any nearby machine came or went.

**Test.** `Layout.NoHandoverThatWasPlannedBeforeAChangeMakesAWholeShardShort` changes machines' states at random between the planner's steps.
