# Watching a break again changed its counts

A model that checked the promises watched a break, acknowledged it, and went back 30 s later. The ad server's next decision had replaced the first, so it got the house ads.
After it acknowledged those, one ad's start counted twice, and the other's not at all. Withdrawing a creative did the same, with the sponsor's receipts.

## Cause

The ledger keeps one receipt for a segment. Of two with the same preference version, it keeps the lower index. That was safe while a segment's sponsor was a pure function of seal and version.
I put ads in the same place, and took their receipts to be as pure. They are not, since an edge shows the match whenever it cannot show the ad.

## Options

| Option | Verdict |
|---|---|
| Count ads in a set of their own | An ad and a sponsor could then both count for one segment, and rounds, totals and bills would all change. Not built. |
| Keep every decision and every creative | It costs memory for the whole match, and an edge can still lack one. Not built. |
| **Give a receipt only for what the viewer's pod schedules, and only if the edge is sure of the pod** | Chosen. |

My first version gave up on a pod once its break was over and any of its creatives had been withdrawn. That cost a live viewer its last receipt. A creative now records the last break that it could be in.

A decision that reached only a minority of replicas could still be missed by one later edge and found by another. [That has its own entry](failover-changed-an-ad.md).
