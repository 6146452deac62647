# An ended session lost its last deliveries, and `delivered` did not say so

**Found by** the tester record5, a model.

**How it showed.** Ten stock players, with one screen each, got a whole ad and reloaded a second later. `delivered` had none of the ad's events, and was not `incomplete`. With no reload it had ten of each. A revocation or an erasure did the same.

**Cause.** An edge stores deliveries 5 to 10 s late. Replicas refuse those that lie past a session's end, as they do receipts. The write still counted as stored, so the edge cleared [its mark](delivered-falls-short.md).

**Fix.** A replica that refuses a delivery which it holds in neither figure leaves a mark that nothing clears. It is an ordinary delivery mark, so a replica of 0.6.0 keeps it and reports it, though it leaves none itself.

**A second bug.** The model that wrote the fix found it by reading. If a replica took any part of a batch, it logged all of it, and so took the refused deliveries at its next restart. The member's next session could have earned the same segments. It now logs what it holds, as it did for refused receipts.

**Cost.** One such session leaves its match's figure incomplete for good, so most large matches will say so. A player that sends receipts can cause it too, with the last segments that it fetched. So can a replica that lacks a receipt which the others hold.

## What remains

The deliveries are marked, but are still left out. When the next session's token is signed, only the edge that made them knows of them, so that session may earn the same segments. These options were weighed by reading, and none was built.

| Option | Verdict |
|---|---|
| Take deliveries past the end | A segment would count twice for one screen whenever a reload fetched it again. A revoked session's member can also join again at once. |
| Have the next session forgo everything up to its join, and take deliveries up to there | Every reload would lose up to five billed impressions, for the sake of an estimate. With rewinding it would lose the whole match. |
| Have the end collect what edges have yet to store | Any edge may hold some, and a silent one's would still be lost. The next session would also get no receipts for what its predecessor had fetched and never played. |
| Store deliveries sooner | It only shortens the loss, and [makes the figure wrong for players that send receipts](delivered-falls-short.md). |

A replica that is cut off with the edge, and so misses the end, takes the deliveries, and repair spreads them. Such a segment can be in `delivered` for the ended session, and count for the next one too. It is never twice in `total`.

By reading, deliveries that first reach the replicas after a match's receipts have closed are refused with no mark. That needs an edge that was cut off for an hour.

**Later,** deliveries came to be [stored within a second](../billing-by-deliveries.md), and the mark was dropped: one past the end is refused as a receipt is. Marks that were stored still stand.

**Tests.** `deliveries_of_an_ended_session.*`. One is an expected failure, for the replica that misses the end.
