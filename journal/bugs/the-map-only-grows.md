# The map, the settings and the log of revocations only grow

Open. **Found by** the models that built enrolment and pages of revocations, by reading.

**How it shows.** Every edge that has ever joined keeps its line in the settings, its entry in the map, and its eight shards. Every revocation or lifting adds 21 bytes to the log. No answer is wrong,
but every node reads the whole map at each change, and a map of over 4 MiB cannot be shipped as a difference.

**Cause.** A node's id and a shard's number are places in those lists, and sessions' URLs and other nodes' disks name them. Pages of revocations are a grow-only set, so that any one disk can bring them back.

**Tried.** A new edge inherited the shards of its site's removed edges, which takes a dozen lines in the planner. In the simulation of five sites, one edge joined and left six times, with three seeds.

| | Shards after six rounds | The map grows in each round by | The edge takes joins after | It is first among its shards' replicas after |
|---|---|---|---|---|
| As released | 88 | 108 bytes | 1.7 to 2.6 s | The same |
| Inheriting | 48, as after the first | 4 bytes, since these nodes have no names | 0.1 to 0.3 s | 3.1 to 3.6 s |

No impression was refused or lost. We had guessed that the edge could take no join until the shards had been copied. In fact it takes joins at once, and that is the trouble. By reading, a viewer's fallbacks are its shard's
replicas at the join, so those who join before the handover keep a list that was planned for another machine, and for which nobody keeps room. That is just when an autoscaler's crowd comes, and real shards take longer to copy than these.
To make the edge wait instead would slow every scaling out by that copy. The nodes' entries would grow in either case. So it was not kept.

**Other options,** by reading.

| Option | Trouble |
|---|---|
| Give a removed edge's id to a new one | Its old disk, or a restored backup, would then be taken for the new edge's. |
| Merge pages of revocations | Any node that returns with an old page brings it back, unless every merged page is listed for good. |

**Test.** `KnownIssue.TheMapDoesNotGrowWhenEdgesKeepJoiningAndLeaving` is expected to fail.
