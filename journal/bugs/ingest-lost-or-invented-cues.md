# `ingest` lost one break, cut another short, and let a third cover play

**Found by** the second tester of connectors, a model.

| Trigger | Cause | Fix |
|---|---|---|
| `ingest` restarts after a break was announced, and the break is lost | A splice was sent only with the segment in which it fell. | It goes with every segment from first sight. One that is withdrawn or moved is cancelled first. |
| An outage after an early return cut the next break from 16 s to 4 | A break was kept as running until its stated end, and the outage gave it a second return. This came with an earlier fix. | A return ends it in the queue too. |
| An HLS encoder restarts after 8 s, and ads cover 8 s of play | A polled source's silence counted only above 10 s. | It counts above a segment's length. It is now measured against the new segment's length, since a long one after a short one would look like a loss. |

The tester of the first fix, a model, then restarted `ingest` between a cue and its cancellation, and the break covered 12 s of play. The new run knew of nothing to cancel. Every cancellation is now passed on. One that comes while no encoder runs is still lost, like any cue then.

**Tests.** `SpliceQueue.PassesOnTheCancellation…`, `SpliceQueue.SendsASpliceAsSoonAsItIsKnown` and `SpliceQueue.AnOutageGivesNoSecondEnd…`. The third has only the tester's script.
