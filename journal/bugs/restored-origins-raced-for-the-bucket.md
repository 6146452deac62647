# Restored origins raced over who may delete from the bucket

**Found by** the model that tested the fixes to the operator's tools, by reading.

**How it showed.** One origin host had its old data, and another had an empty disk. Whether a deleted match's video then left the bucket depended on which origin started first. The same held for `--take-bucket` on only some hosts.

**Cause.** Each host wrote its own answer into the matches' heads in its copy of the store, and the first origin to load its copy decided for all.

**Fix.** Every host now restores the same heads, which say that the folders are shared. A host that knows better also gets a list of matches, and its origin changes their heads by compare-and-set once it runs. That includes matches that were deleted before it started.
The claim is no longer part of what all hosts must agree on, so a restore can be repeated with `--take-bucket` under the same `--attempt`.

| Option, by reading | Why not |
|---|---|
| Only the origin with the claim deletes | The claim is lost with that origin's disk, and the next backup lacks it. |
| Origins with no claim wait before they load | They cannot know whether anybody has one. |
| Put the claim in the list of revocations, as a lifted erasure is | An operator gives that list to a copy of the cluster, which could then delete the original's video. |

**Cost.** After a restore there is one more write to etcd for each match that has an archive.

**Tests.** `ScriptedBackup.ACopyOnOtherHostsSharesTheBucketUntilItTakesIt`, `ArchiveFaults.ACopyOfAClusterDeletesNothingFromAFolderThatItShares` and `ArchiveFaults.AClaimToAFolderOutlivesItsOrigin`. `tests/operating/test_released.py` plays it on real processes.
