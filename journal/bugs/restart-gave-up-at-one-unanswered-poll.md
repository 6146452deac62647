# An upgrade stopped at one unanswered poll

**Found by** following the changelog's steps from 0.5.0, on a host that stalled for seconds at a time.

**How it showed.** `touchline restart` was waiting for an edge to hand over its shards. For a moment every origin answered 503, and the command ended with "no node could answer". The edge stayed drained, and the cluster half upgraded.

**Fix.** Every wait of `restart`, `drain`, `add` and `remove` now goes on through that until its time limit. So does each single request after a command's first. A repeated change names the same epoch, so it can undo nothing.

**Test.** `Restart.WaitsThroughAMomentInWhichNoOriginAnswers` and `Restart.RepeatsACommandThatNoOriginAnswers`.
