# An edge that restarted listed other renditions for the same segments

**Found by** a developer, a model, by reading, while restoring the promise that a listed URL never changes.

**Cause.** Which rungs were withdrawn from which number on was only in memory. After a restart, `7.m4s?rendition=3` became `7.m4s`, with another init.

**Fix.** Each change goes to a small file in the edge's data folder, on a thread of its own. A new process reads it, and takes everything that has been published for already named.

| Also considered | Why not |
|---|---|
| List `rendition=any`, as DASH does | It works only where renditions share an init, and Apple's players want the right one. |
| After a restart, list only new segments | Players that are behind would skip. |
| Withdraw a rung only once the file is written | A slow disk would then make video late. |

**What remains.** An edge that dies before that write has ended, or loses its disk and is back within a minute, still lists the top rendition again.

**Test.** `lower_rendition.an_edge_that_restarts_lists_what_it_did`, which was an expected failure.
