# A match can bill the segments that stock players took

**The problem.** Two thirds of an audience send no receipts, so they were missing from the bill and added nothing to goals. `delivered` counted them, but nobody could bill from it. An edge kept deliveries for 5 to 10 s,
so a killed one lost 90 of 1,350 and the rest of every ad that it was playing. One revocation marked a whole match incomplete for good. And the figure could still grow after the totals were final.

## Storing them sooner

| When a delivery leaves | For | Against |
|---|---|---|
| After 5 to 10 s, as before | A player that sends receipts never shows in `delivered`. | The losses above |
| At once for stock players, and late for those that seem to send receipts | The same, with a small loss | An edge only guesses who will acknowledge, so the bound would not hold for all. |
| In the lease rounds | They would get the receipts' horizon. | Up to 2.2 s, and a round that fails is not sent again. |
| **With the next wave, 750 ms apart, and an ad's with the next keepalive** | It shares envelopes that leave anyway. | While a match is watched, the figure also holds segments whose receipts are on their way. |

Only the last was built. We had [rejected writing sooner](bugs/delivered-falls-short.md) for that very cost, when the figure was no part of a bill. A segment is still on only one basis at any reading.

With 48 simulated edges that each had viewers of ten shards from anywhere, deliveries raised an edge's messages from 118 a second to 129. A first try read 181, because no lease held the mark, so each batch set and cleared its own.

Edges used to write at random phases, so that a viewer's two edges would not both find its beacons unsent. Waves would undo that, so the reading of beacons has kept the random phase, and its period of 5 s.

## Saying how much is missing

Each lease round already carries its edge's mark, and the mark now has the number of that shard's viewers there. It merges by maximum. A mark that stands for good then gives 3 s for each of them.
We chose seconds over segments, since a player that fills its buffer takes more than one segment in 2 s. Viewers who joined after the edge's last round are not in the number.

A delivery past a session's end is refused, as a receipt is, and no longer leaves a mark. It is not missing: the member's next session earns that segment, and a revoked one earns nothing more.

## The bill

| Option | Why not |
|---|---|
| Put deliveries among the acknowledged runs, with a flag | Promise 3's figure would then depend on the flag, in every digest, total and stored bill. |
| Each replica counts its own unacknowledged segments for the export | One that lacks a receipt calls that segment delivered, while another calls it acknowledged, and it is billed twice. |
| **Replicas send both sets, the reader unites them and then counts, and the bill keeps three lists** | Chosen. A match that does not bill deliveries writes the same bill as before. |

A redirected segment is in the delivered set, and also in a set of ranges that says so. One that was both counts as redirected, the weaker claim. So ads, beacons and the ends of sessions needed no change.

Goals need a live count. To keep one in each partition would recount a session's runs at every receipt. So the origin that steers asks every shard, at most every 5 s, and only for such a match. That is untimed at full size.

## On real processes

Stock players watched for 30 s, and one thing happened in each match. These are single runs, on a busy host. None of the first five was marked incomplete.

| What happened | Received | `delivered` |
|---|---|---|
| Nothing | 300 | 300 |
| A reload, with one screen allowed | 315 | 315 |
| A reload every 4 s | 314 | 314 |
| A sixth screen | 375 | 375 |
| A revocation, just after a segment | 308 | **307** |
| One edge of three was killed, a second after a segment | 1,350 | 1,350, and incomplete. It was 1,260. |

## What is left

- A revocation refuses what its edge has yet to store, which is up to a second of deliveries, and nothing says so. It does the same to a receipt that is on its way.
- An edge that fails within about 300 ms of an ad's segment, or a second if the viewer is not at its home, still voids the rest of that ad. The next edge cannot tell that from a skip.
- A replica that has missed a session's end can take a delivery that its successor also earns. Receipts are safe from that by their horizon, and deliveries have none.
