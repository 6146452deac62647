# An etcd member that fell behind at the founding needed both of the others

**How it showed.** A test restores a backup, waits until an origin is healthy, and kills one origin machine. Once, on a busy host, nothing
could be published afterwards. Nothing confirmed was lost.

**Cause.** All three members had agreed to found etcd, and two started it. Their etcd took a second to open its disk, so the third's probe
timed out. At its next look they had a quorum, and a member that sees a quorum joins again under a new id. That takes a majority without it,
and one of the two was killed at that moment. Had it looked a little later, it would have waited for the dead one instead.

**Options.**
- Make the test wait for all three. An operator would still have a cluster that says it is healthy and cannot lose a machine.
- Let any member whose disk says "founding" start once another runs. Such a disk may be a restored copy from a member that has voted since.
- Let it start only if this very process saw every member unused. That proves it has never voted. Chosen.

**Result.** With `strace` holding one member's probe for 8 s, and one of the other two killed after both had started, etcd took a write in
0 of 2 runs before the change and in 6 of 6 after it. In the other 10 runs the delay came before the members had settled on an id, so none
started: founding still needs all of them. `etcd_startup.a_founder_that_falls_behind_needs_only_one_of_the_others` holds the rule.
