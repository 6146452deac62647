# A flipped bit in a key or a revision of etcd's file was not detected

Open for revisions. **Found by** the model that added [checksums to the values](corrupt-etcd-value.md), by reading.

**How it shows.** One member can answer with a value under the wrong key or revision, and judge a compare-and-set differently from the others. A restart beside a quorum ends that, since the member then joins empty.

**Cause.** etcd has no checksum on that file. Ours covered only the value, and cannot cover the revision, which is not known until the write is made.

**Fix, for keys.** The checksum now covers the key too, so such an answer counts as that member's failure, and the call goes to another. Release 0.6.0 would misread that form, so an origin writes it
only once etcd has confirmed the fence that keeps that release out. It costs one more hash of about 100 bytes for each value, which was not timed.

**Tried, for revisions.** etcd can hash a member's keys, revisions and values, for comparison with the others'. On one real member, with one bit of a key flipped in its file, the hash changed. But writes wait while it is taken.
These are three runs each, on a busy host:

| Stored | The hash took | Slowest write meanwhile | Slowest write without it |
|---|---|---|---|
| 30 MB | 40 to 51 ms | 19 to 75 ms | 13 to 58 ms |
| 200 MB | 125 to 340 ms | 110 to 305 ms | 13 to 33 ms |

The quota is 8 GiB, so a regular check could hold up video for seconds, and it would still find the damage only after it had been read. It was not kept.

**What remains.** A flipped revision is not seen. Nor is a flipped key whose value was last written by an earlier release, by a restore, or in an origin's first moments. Reading everything from two members would catch all of it,
for twice the reads and a round trip between regions. That was not built.

**Tests.** `EtcdGateway.AValueUnderAKeyThatItWasNotWrittenTo…` and `etcd_recovery.what_the_origins_write_is_valid_only_under_its_own_key` show the fix. `EtcdGateway.KnownIssueAValueWithARevisionThatItWasNotWrittenAt…` is expected to fail.
