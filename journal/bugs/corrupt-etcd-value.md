# One flipped bit at one etcd member changed the score everywhere

**Found by** the origins tester, a model.

**How it showed.** One bit of one member's database was flipped, and the origin beside it restarted. A 1–0 became 3–0 at
every edge, and stayed so after that machine was switched off.
A later core tester, a model, flipped a bit that made a record unreadable. Another machine's origin read it there, and stayed
unhealthy for good.

**Cause.** etcd checksums its log, but not the file from which it answers reads, and one member answers a read alone.
The records had no checksum. The origin sealed from the bad head, and wrote the error back through Raft.

**Fix.** Every value that an origin stores ends in a checksum (`src/origin/etcd/checksum.h`). An answer with a value that
fails it counts as that member's failure, so the call goes to another. The origin logs the member, and counts it in
`touchline_etcd_corrupt_answers_total`.

**Options.** The difficulty is an upgrade, while old and new origins change the same records.
- A field in each message: one for each kind of record, and the pages of fingerprints are not messages.
- A prefix: an old origin would read those pages at the wrong offset.
- A plain protobuf field at the end: an old origin keeps unknown fields, so it would write a stale checksum back after
  its own change, and every new origin would refuse the record at every member.
- What was kept is that field with a padded tag. Protobuf writes it back unpadded, and then it is no checksum.
- Covering the key too: a backup that an old origin took and restored under another store would then fail.
- etcd's own corruption check is periodic, and its alarm stops all writes.

**A record with no checksum that does not parse** still kept whichever origin had read it out for good. Now that read fails, and is repeated at the next member.
If every member has the same record, as when a later release wrote it, the origin stays out, since it could otherwise give that match's name or id to another.

**What remains.** A value has no checksum until this build has written it, so damage that still parses goes unseen. The checksum has since come to cover the key, but damage to a revision is
[not detected](flipped-key-in-etcd.md).

**Tests.** `EtcdGateway.ACorruptValueIsReadFromAnotherMember`, `Currency.ReturnsIfOnlyOneMembersCopyOfARecordDoesNotParse` and `EtcdChecksum.ABuildWithoutItCanReadAndChangeARecord`.
