# With many events stored, a backup outlasted etcd's history

**Found by** a tester of large sizes, a model.

**How it showed.** A backup took 6 s with 25,000 batches of events stored, 19 s with 50,000 and 34 s with 100,000. With 216,000 it failed with "no member answered",
though etcd was healthy. Twelve matches store that many in 30 minutes of tracking before their video.

**Causes.**
1. The origin read 128 keys at a time, each time up to the folder's end. etcd walks all of a range whatever the limit, so the work was quadratic.
2. Every key was read at one revision, which etcd keeps for 30 to 60 s.
3. All of that was done twice, though the first pass needed only the heads.
4. The gateway kept one last error for all calls, and any success cleared it. So "revision has been compacted" was lost.

**Fix.** `record_scan` ends each read at eight times the width that the last one's keys covered, in indexes or in matches. The first pass reads only heads.
Each call keeps its own error.

A linear read would still have a size at which it fails, and a small one over a distant link. But a batch never changes once it is written. So batches are now copied first, at no
fixed revision and with no deadline. The rest is then read at one revision, together with only the batches that have come since. Those that have been dropped meanwhile are erased.

**Result.** With 216,000 batches the backup takes 12 s, on a machine that was busy with other work. We did not time the changes one by one.

**Options, by reading.**
- A longer history only moves the limit, takes space for every old head, and cannot be set for an etcd that the operator runs.
- A fixed window of indexes, as the metadata cache has, finds one key a read when batches are large, and still needs an open read to find each next match.
- Reading the batches after the heads loses those that a live match drops meanwhile.

**What remains.** Heads, seals and fingerprints must still be read within one revision's life. They are small beside the batches, at 8 bytes an event and 150 seals a live match.

**Tests.** `RecordScan.*`, `ScriptedBackup.ItHoldsMoreBatches…` and `EtcdGateway.AnErrorStaysWithItsOwnCall`.
