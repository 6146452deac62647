# Erasures and removals last as revocations do

## The problem

A restore takes the map and the ledgers back in time. It [brought back erased members](bugs/restore-brought-profiles-back.md) and [removed edges](bugs/removed-edge-served-again.md).
Revocations already survived, on every node's disk and in the operator's folder.

## Options

All but the chosen ones were judged by reading.

| Option | Verdict |
|---|---|
| Forget every member at each restore | Reports would lose their reach, and `trace` its names. Members are now hidden only if no host has a list. |
| Mark removed edges in the settings | The origins' hosts have old settings after `recover empty`, and 0.6.0 refuses the mark. |
| Give erasures and removals lists of their own | Each needs pages, reports, files and a merge, and a node of 0.6.0 would drop them. |
| **Enter them in the list of revocations, under hashes that are no member's** | Chosen. No format changes. |

An erased member may join again. A session's id has the epoch of its join, so an erasure covers the sessions from before the epoch of its entry. Readers apply that, since a profile can
reach the replicas at any time. The bytes are overwritten by the erasure itself, and by a restore.

An edge cannot simply be removed again, since the backup may have its only copy of an impression. So it is barred from the mesh at once, and removed under the same check as any edge.

## Pages of other stores

A page keeps the epochs of the store that made it. One that was too low [undid an erasure](bugs/second-restore-undid-a-paged-erasure.md), and one that was too high could hide the new sessions of a member
who had joined again. All but the chosen option were judged by reading.

| Option | Verdict |
|---|---|
| List the page's erasures again, loose | A hash does not show which entries are erasures, and the map cannot hold all the others. |
| Write the page anew with this store's epochs | Each restore would add a copy of every later page to every disk. |
| Let an erasure that is dated after the backup cover all restored sessions | The map would need a date for each restore in its past, and two stores that ran side by side have no such order. |
| **Record in the map the epoch at which it took the page** | Chosen. A paged entry then comes back just as a loose one does. |

Such a page often repeats entries that the backup has, and a member may have joined again between one of those and the backup. So of all the copies of an entry, the one that this store listed first counts.
Each node therefore remembers which pages have an entry. That takes no more memory, since the page's number has the upper half of the epoch, which sessions never had.

## What it costs

- An erasure waits for the map in each match that the member had joined, which takes up to a second.
- An erasure takes one entry, and one more for each such match. A removal takes one for each host that the edge has had.
- The map grows by about 15 bytes for each page that a node brings back. A node of 0.6.0 ignores that field.

## What remains

- An erasure that a release up to 0.6.0 made is in no list, so it must be made again after the restore of an earlier backup.
- The late profile of a session that ended just before the erasure stays in the ledger, although no answer names its member. Erasing again overwrites it.
- A removed edge has links for the first second or two of a new store, until the origins have read the lists. Nobody can join in that time.
