# Origins whose settings lacked the bucket said that all was well

**Found by** a model that tested restores.

**How it showed.** A cluster was restored with settings from before its bucket was added. Every old segment of a replay got 503, and `touchline status` exited with 0.

**Cause.** Only an origin that has a bucket checks the pages that are in one.

**Fix.** The check of the disk reads every index anyway. It now notes a match that has such pages while the origin has no bucket, and the status lists that as a problem.

**Test.** `ArchiveFaults.AnOriginSaysIfItsSettingsLackTheBucketThatHasItsPages`.
