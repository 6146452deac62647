# One stale read from etcd would keep an origin out, or be believed

**Found by** a tester, a model, by reading. etcd's [issue 20418](https://github.com/etcd-io/etcd/issues/20418) reports stale reads after a member is paused,
and its mend is later than Debian's 3.4.23.

**How it showed.** Only in a simulation that plays such a read. An origin that knew of a later write concluded that etcd had gone back in time, and stayed out until it was
restarted. One that had been paused with its member vouched for a feed that lacked the newest segment.
Real members of 3.4.23 gave no stale answer in 9,307 reads while their leader was paused 71 times.

**Cause.** Origins took every read for linearizable.

**Fix.** A read that is behind what the origin knows, or that ends half a second of silence, is made again through etcd's log, by erasing a key that does not exist.
Only that answer counts. A failed poll is repeated twice as soon, which makes up for the second trip.

**Options.**
- Every read through the log: twelve flushes a second when idle, and a slow disk would stop the heartbeats.
- The first read after a silence straight through the log: one that is passed to a dead leader is silent for seconds, and the origin learns of elections by its reads.

**What remains.** A stale read with no silence before it, at an origin that has also missed the other origins' notices, is believed until the next poll, 250 ms later.
No write can rest on it, since each is a compare-and-set.

**The map had no such guard.** `GET /v1/cluster` confirmed it with a plain read, and in simulation a stale one showed a drained machine as active. That read now always goes through the log.
Only operators ask for it, so the flush does not matter.

**A revision that falls** was a second suspicion, from etcd's [issue 17780](https://github.com/etcd-io/etcd/issues/17780). Its maintainers found that it needs a crash while etcd compacts its newest revision,
and that this revision must have only deleted keys. Each of our transactions that erases also writes a head, and erasing a key that does not exist makes no revision. So our writes cannot cause it, and `etcd_store` now asserts that.
This is by reading: we did not crash a real member at that point. Other users of a shared etcd could still cause it, and the origins would then stop until they were restarted.

No client can mend that. The origins could tell that none of their own writes was lost, and go on. But only the member that crashed has the lower revision, so it numbers every later write differently, and judges
a compare-and-set differently from the others. To stop is the right answer. etcd's changelogs list the fix in 3.4.32 and 3.5.14, and the manual now requires those of a shared etcd.

**Tests.** `keeping_the_map.a_stale_read_confirms_no_map`, `Currency.OutlivesOneStaleRead` and `Currency.DoesNotComeFromAStaleReadAfterAPause`.
