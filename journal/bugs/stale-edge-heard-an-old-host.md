# An edge with stale settings took another's old host for a replica

**Found by** operator5, a model that tested the operator's tools.

**How it showed.** One edge's own settings lacked its new address. Another edge had been moved, and its old host became reachable again. The two made a majority and confirmed receipts. After the first lost its disk,
the totals had 4 of 8 confirmed impressions, and reported no loss.

**Cause.** Two edges with stale settings had [refused each other's calls for ever](old-hosts-spoke-for-moved-edges.md), so such an edge had been made to refuse nobody.

**Fix.** That exception is gone. A node that refuses a caller now first answers with its hello, in a frame of its own kind, and so with its process's random number. The caller had dialled the map's address,
so it knows that this process is the real peer, and takes its call back. An old host never answers at that address.

An ordinary hello would have needed no new kind of frame, but the caller would take the link for open, and lose its waiting messages. That was judged by reading.

**Cost.** The mesh has one more kind of frame. A node of 0.6.0 names no address, so it is never sent one.

**Test.** `MovedPeer.TwoWithStaleSettingsAnswerEachOtherButNoOldHost` replaces `LinkPolicy.TwoEdgesWhoseSettingsAreOutOfDateAnswerEachOther`, which asserted the exception.
