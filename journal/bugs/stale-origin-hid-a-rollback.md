# An edge's rollback went unnoticed if a stale origin answered first, or none did in time

**Found by** the tester of [the witnesses](../witnesses.md), a model. The second case was found by reading, during the fix.

**How it showed.** Twenty changes were confirmed while one origin was down. After a power loss the edge came back from a copy, heard that origin first, and served the old choice with no report.

**Cause.** Only the first answer was compared with the disk's stamp. And a replica that had already begun to count was left alone, although it counts after 3 s if no origin is up, as is usual after a power loss.

**Fix.** Any answer above the edge's newest stamp shows a rollback. Replicas then recover again as emptied ones, unless they had recovered from a quorum that already counted. Those have every write, whatever their own disk had.

**What remains.** The old answers are served until the better witness is heard. New commits [once hid the rollback](new-commits-hid-a-rollback.md) too.

**Tests.** `LateWitness.*`.
