# A match's creation was confirmed, and the match did not exist

**Found by** a seeded simulation, which a developer, a model, wrote for
[late requests](old-match-retired-its-namesake.md).

**How it showed.** A match was ended and deleted at one origin, and at once created again at another, which had missed both
notices. That answered 200, and created nothing.

**Cause.** A repeat is confirmed from the origin's copy, which is read afresh only if it shows the match as ended. For up to
250 ms it can show a deleted match as live.

**Fix.** A creation that finds its name in use reads etcd before it answers.

**Test.** `LateRequests.AMatchIsUntouchedByItsNamesakesRequestsWhateverTheirDelays`.
