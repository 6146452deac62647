# The map, the settings and the log of revocations only grow

Open. **Found by** the models that built enrolment and pages of revocations, by reading.

**How it shows.** Every edge that has ever joined keeps its line in the settings, its entry in the map, and its eight shards. Every revocation or lifting adds 21 bytes to the log. No answer is wrong,
but every node reads the whole map at each change, and a map of over 4 MiB cannot be shipped as a difference.

**Cause.** A node's id and a shard's number are places in those lists, and sessions' URLs and other nodes' disks name them. Pages of revocations are a grow-only set, so that any one disk can bring them back.

**Options,** by reading. None was built.

| Option | Trouble |
|---|---|
| Give a removed edge's id to a new one | Its old disk, or a restored backup, would then be taken for the new edge's. |
| Give its shards to the next edge of that site | It would stop most of the growth. But the new edge could take no join until those shards had been copied to it, which is just when an autoscaler wants it. |
| Merge pages of revocations | Any node that returns with an old page brings it back, unless every merged page is listed for good. |

**Test.** `KnownIssue.TheMapDoesNotGrowWhenEdgesKeepJoiningAndLeaving` is expected to fail.
